// Simulated time, processes and network, all decided by one seed.
#pragma once

#include <concepts>
#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "sim/runtime/datagrams.h"
#include "sim/runtime/dice.h"
#include "sim/runtime/network.h"
#include "sim/runtime/process.h"

namespace upwell::sim {

// Time passes only while every task waits, so an idle hour costs nothing. While the world exists,
// `runtime()` is the thread's current scheduler. Declare it before all that uses it.
//
//   sim::World world;
//   sim::SimDisk disk(world);
//   auto files = world.Run(disk.List());
//   world.Run([&]() -> Task<> { EXPECT_TRUE((co_await disk.Remove("a")).ok()); });
class World {
 public:
  static constexpr Duration kLongestRun = 24h;

  explicit World(std::uint64_t seed = 1);
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // The test's own process, on the host "test". Its clock is true.
  Process& runtime() { return processes_.front(); }
  // Its clock starts anywhere, and runs at `clock_rate` times the world's.
  Process& Start(std::string host, double clock_rate = 1);

  // Some may have ended.
  const std::vector<Process*>& processes() const { return living_; }

  // Runs the world until the task, on `runtime()`, ends. Aborts if it never does.
  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    Run(Into(std::move(task), result));
    return std::move(result).value();
  }
  void Run(Task<> task);
  template <std::invocable Body>
  auto Run(Body body) {
    return Run(body());
  }
  void RunFor(Duration duration);
  // Gives false if `limit` passed first.
  bool RunUntil(const std::function<bool()>& done, Duration limit);

  // Calls `event` from outside every task.
  void After(Duration delay, std::function<void()> event);

  Duration now() const { return now_; }
  Dice& dice() { return dice_; }
  SimNetwork& network() { return network_; }
  SimDatagrams& datagrams() { return datagrams_; }

  // A digest of the time of every step, and of every message, so far.
  std::uint64_t fingerprint() const { return fingerprint_; }
  void Fingerprint(std::uint64_t fact) { fingerprint_ = (fingerprint_ * 31) + fact; }

 private:
  // Runs one event or one round of one process. Gives false if none is due by `until`.
  bool Step(Duration until);

  Dice dice_;
  Duration now_{};
  int rounds_at_this_instant_ = 0;
  std::uint64_t fingerprint_ = 0;
  std::multimap<Duration, std::function<void()>> events_;
  SimDatagrams datagrams_{*this};
  SimNetwork network_;
  std::list<Process> processes_;
  std::vector<Process*> living_;
  Scheduler::Enter entered_;
};

}  // namespace upwell::sim
