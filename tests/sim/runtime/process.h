// One simulated process: a runtime with its own clock, which can pause and crash.
#pragma once

#include <optional>
#include <string>

#include "base/scope.h"
#include "runtime/runtime.h"

namespace upwell::sim {

class World;

// Made by `World::Start`, and valid as long as the world.
class Process final : public Runtime, private Network, private Datagrams {
 public:
  enum class State : std::uint8_t { kRunning, kPaused, kKilled, kPoweredOff };

  Process(World& world, std::string host, double clock_rate, Duration clock_offset);

  // The process of the running task.
  static Process& Current() { return dynamic_cast<Process&>(Scheduler::Current()); }

  // The task ends with the process.
  void Spawn(Task<> task);

  // Its clock runs on.
  void Pause();
  // Its clock stops too, as in a virtual machine that is paused or migrated. What is sent to it
  // meanwhile waits in its sockets.
  void Freeze();
  void Resume();
  // Both destroy the spawned tasks, so call them from another process. Peers hear of a kill at
  // once, and of a power loss only seconds later, or when the host is back.
  void Kill() { End(State::kKilled); }
  void PowerOff() { End(State::kPoweredOff); }

  // Keeps its one thread busy. Its tasks next run once all such time has passed.
  void Spend(Duration time);
  // From now on, all of its work takes `factor` times as long as on a healthy processor.
  void SlowDown(double factor) { slowdown_ = factor; }

  const std::string& host() const { return host_; }
  // For how long its clock has stood still, in the pauses that have ended.
  Duration frozen_time() const { return frozen_time_; }
  State state() const { return state_; }
  bool alive() const { return state_ == State::kRunning || state_ == State::kPaused; }

  // What its clock shows at a time of the world's.
  MonotonicTime ClockAt(Duration time) const;
  // When it next has work, in the world's time. `Duration::max()` if none is in sight.
  Duration NextRun() const;

  MonotonicTime Now() const override;
  Network& network() override { return *this; }
  Datagrams& datagrams() override { return *this; }
  std::uint64_t Random() override;
  // Without the slowdown, as for a process that is starved or throttled.
  Duration ProcessorTime() const override { return spent_; }
  Duration UnixTime() const override;

 private:
  Task<> RunElsewhere(std::function<void()> work) override;
  Task<Result<std::unique_ptr<Connection>>> Dial(std::string address, bool* reached) override;
  Result<std::unique_ptr<Listener>> Listen(const std::string& address) override;

  Task<std::vector<Endpoint>> Locate(std::string address) override;
  Result<std::unique_ptr<DatagramSocket>> Open(Signal& arrived) override;
  Result<std::shared_ptr<void>> Serve(const std::string& address, std::size_t size,
                                      Responder respond) override;
  void End(State state);

  World& world_;
  std::string host_;
  double drift_;
  Duration clock_offset_;
  std::optional<MonotonicTime> frozen_at_;
  Duration frozen_time_{};
  double slowdown_ = 1;
  Duration busy_until_{};
  Duration spent_{};
  State state_ = State::kRunning;
  Scope tasks_;
};

}  // namespace upwell::sim
