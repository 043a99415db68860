// Runs the client's tasks for callers that block, and for those that want a callback.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <type_traits>

#include "api/lane_pool.h"
#include "api/named_labels.h"
#include "upwell/upwell.h"

namespace upwell {

// Below, `make(client, arguments...)` gives a `Task<T>`, where `T` is a `Status` or a `Result`.
template <typename Make, typename... Arguments>
using OutcomeOf =
    decltype(std::declval<std::invoke_result_t<Make, Client&, Arguments&...>>().await_resume());

struct Cluster::State {
  std::shared_ptr<LanePool> pool;
  std::function<bool()> interrupted;
  std::int64_t read_ahead_bytes = 0;
  std::shared_ptr<NamedLabels> named_labels = std::make_shared<NamedLabels>();

  // Runs on this thread if a lane is idle, which saves two hand-offs between threads.
  template <typename Make, typename... Arguments>
  OutcomeOf<Make, Arguments...> Run(Make&& make, Arguments&&... arguments) const {
    const LanePool::Loan lane = pool->Borrow();
    if (lane == nullptr) return RunLong(make, arguments...);
    return OrCancelled(lane->runtime().Run(make(lane->client(), arguments...), interrupted));
  }

  // For a wait, which may be long and must not keep a lane from reads.
  template <typename Make, typename... Arguments>
  OutcomeOf<Make, Arguments...> RunLong(Make&& make, Arguments&&... arguments) const {
    return RunOnIoThread(pool->NextIoNumber(),
                         [&](Client& client) { return make(client, arguments...); });
  }

  // For a change. `make` takes one more argument, `in_doubt`, which it passes on to `Commit`.
  template <typename Make, typename... Arguments>
  auto RunChange(Make&& make, Arguments&&... arguments) const {
    bool in_doubt = false;
    auto outcome = Run(make, arguments..., &in_doubt);
    if (outcome.code() != Code::kCancelled || !in_doubt) return outcome;
    return decltype(outcome)(
        Status(Code::kOutcomeUnknown,
               "interrupted; the change may or may not have committed; read to see"));
  }

  template <typename Make>
  OutcomeOf<Make> RunOnIoThread(std::size_t number, const Make& make) const {
    UPWELL_LET(thread, pool->Io(number));
    const auto call = std::make_shared<BlockedCall<OutcomeOf<Make>>>();
    auto outcome = call->outcome.get_future();
    const bool interruptible = interrupted != nullptr;
    thread->Post([call, &make, interruptible](Client& client) {
      client.Spawn(RunFor(call, make(client), interruptible));
    });
    // Even then it waits for the task to be destroyed, since that uses the caller's buffers.
    while (interruptible && !call->cancelled &&
           outcome.wait_for(HostRuntime::kInterruptPeriod) != std::future_status::ready) {
      call->cancelled = interrupted();
    }
    return OrCancelled(outcome.get());
  }

  // `make` lives until `done` has returned, so it may own what its task uses.
  template <typename Make>
  void RunAsync(std::size_t number, Make make, std::function<void(OutcomeOf<Make>)> done) const {
    const auto thread = pool->Io(number);
    if (!thread.ok()) return done(thread.status());
    (*thread)->Post(
        [pool = pool, make = std::move(make), done = std::move(done)](Client& client) mutable {
          client.Spawn(RunThenCall(client, std::move(pool), std::move(make), std::move(done)));
        });
  }

 private:
  template <typename T>
  struct BlockedCall {
    std::promise<std::optional<T>> outcome;
    std::atomic<bool> cancelled = false;
  };

  template <typename T>
  static T OrCancelled(std::optional<T> outcome) {
    if (!outcome) return Status(Code::kCancelled, "interrupted");
    return *std::move(outcome);
  }

  template <typename T>
  static Task<> RunFor(std::shared_ptr<BlockedCall<T>> call, Task<T> task, bool interruptible) {
    std::optional<T> outcome;
    Scope running;
    running.Spawn(Into(std::move(task), outcome));
    while (running.size() > 0 && !call->cancelled) {
      co_await running.Join(interruptible ? Now() + HostRuntime::kInterruptPeriod : kNever);
    }
    running.Cancel();
    call->outcome.set_value(std::move(outcome));
  }

  // The pool's threads must outlast the call, even if every handle is dropped.
  template <typename Make, typename Done>
  static Task<> RunThenCall(Client& client, [[maybe_unused]] std::shared_ptr<LanePool> pool,
                            Make make, Done done) {
    done(co_await make(client));
  }
};

}  // namespace upwell
