// What one thread of tasks gets from the world, besides a node's disk, archive and log.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>

#include "base/scheduler.h"
#include "base/task.h"
#include "base/units.h"
#include "runtime/datagrams.h"
#include "runtime/network.h"

namespace upwell {

// Used from one thread at a time.
class Runtime : public Scheduler {
 public:
  // Copying or checksumming this much takes about as long as a trip to another thread.
  static constexpr std::int64_t kMaxInlineWorkBytes = 256 * kKiB;

  virtual Network& network() = 0;
  virtual Datagrams& datagrams() = 0;

  // Unpredictable on a real host, also after a fork. Seeded in the simulator.
  virtual std::uint64_t Random() = 0;

  // That the calling thread has used so far.
  virtual Duration ProcessorTime() const = 0;

  // Since 1970. It may jump, so it dates things, and decides no answer.
  virtual Duration UnixTime() const = 0;

  // Runs `work` on another thread, and gives its result. `work` must own all that it touches,
  // because it runs on if the caller is cancelled. It costs tens of microseconds.
  template <typename Work>
  Task<std::invoke_result_t<Work>> Offload(Work work) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    co_await RunElsewhere([result, work = std::move(work)]() mutable { result->emplace(work()); });
    co_return std::move(*result).value();
  }

  // The same, for a pass over `bytes` that may be too short to pay for the trip. If enough such
  // work comes up at once, it makes the trip together. Otherwise it runs on this thread.
  template <typename Work>
  Task<std::invoke_result_t<Work>> OffloadInBatch(std::int64_t bytes, Work work) {
    auto result = std::make_shared<std::optional<std::invoke_result_t<Work>>>();
    co_await RunInBatch(bytes,
                        [result, work = std::move(work)]() mutable { result->emplace(work()); });
    co_return std::move(*result).value();
  }

 protected:
  virtual Task<> RunInBatch(std::int64_t bytes, std::function<void()> work) {
    if (bytes > kMaxInlineWorkBytes) co_return co_await RunElsewhere(std::move(work));
    work();
  }
  virtual Task<> RunElsewhere(std::function<void()> work) = 0;
};

}  // namespace upwell
