// The runtime of a real process: an event loop with TCP, the machine's clock and worker threads.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/scope.h"
#include "host/network_options.h"
#include "host/poll_gauge.h"
#include "runtime/runtime.h"

namespace upwell {

class Poller;
class ThreadPool;

// Has no thread of its own. Any one thread at a time drives it, and nothing happens, not even
// sending, while none does. It costs three file descriptors and some microseconds to create.
//
// Destroy what uses it (scopes, callers, disks) first, under a `Scheduler::Enter`. A forked child
// must neither use nor destroy its parent's runtimes, or anything on them: it leaks them, and
// makes new ones.
class HostRuntime final : public Runtime {
 public:
  static constexpr Duration kInterruptPeriod = 100ms;

  // Fails if the process is out of file descriptors.
  static Result<std::unique_ptr<HostRuntime>> Create(NetworkOptions options = {});
  ~HostRuntime() override;

  // Drives the loop, with all its tasks, on this thread until `task` has ended.
  template <typename T>
  T Run(Task<T> task) {
    return Run(std::move(task), nullptr).value();
  }
  void Run(Task<> task) { Drive(std::move(task), nullptr); }

  // The same, but polls `interrupted`, unless it is empty, every `kInterruptPeriod`. If that gives
  // true, cancels the task and gives nothing.
  template <typename T>
  std::optional<T> Run(Task<T> task, const std::function<bool()>& interrupted) {
    std::optional<T> result;
    Drive(Into(std::move(task), result), interrupted);
    return result;
  }

  // Drives the loop until `Stop`, which may have come before.
  void RunForever();

  // These two are thread-safe. `work` runs in order of posting on the thread that drives the loop,
  // and may spawn and wake tasks.
  void Post(std::function<void()> work);
  void Stop();

  // Whether this process is a fork of the one that made the runtime. Makes no system call.
  bool inherited() const;

  // Like `Offload`, but on `pool`, for work that blocks.
  template <typename Work>
  Task<std::invoke_result_t<Work>> OffloadTo(ThreadPool& pool, Work work) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    co_await RunOn(pool, [result, work = std::move(work)]() mutable { result->emplace(work()); });
    co_return std::move(*result).value();
  }

  // For protocols other than Upwell's own: see tcp.h.
  Poller& poller() { return *poller_; }

  MonotonicTime Now() const override;
  Network& network() override { return *network_; }
  Datagrams& datagrams() override { return *datagrams_; }
  std::uint64_t Random() override;
  Duration ProcessorTime() const override;
  Duration UnixTime() const override { return std::chrono::system_clock::now().time_since_epoch(); }

 private:
  struct Batch;

  HostRuntime(std::unique_ptr<Poller> poller, NetworkOptions options);

  void Drive(Task<> task, const std::function<bool()>& interrupted);
  Task<> RunOn(ThreadPool& pool, std::function<void()> work);
  Task<> RunElsewhere(std::function<void()> work) override;
  Task<> RunInBatch(std::int64_t bytes, std::function<void()> work) override;

  std::unique_ptr<Poller> poller_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Datagrams> datagrams_;
  std::uint64_t fork_depth_;
  MonotonicTime last_driven_;
  PollGauge poll_gauge_;
  std::shared_ptr<Batch> open_batch_;
  bool stopped_ = false;
};

}  // namespace upwell
