// A cap on what all of one event loop's connections send.
#pragma once

#include <optional>

#include "base/scope.h"
#include "base/semaphore.h"
#include "base/units.h"
#include "host/throttle.h"

namespace upwell {

// Senders wait for the link by their requesters, a slice at a time.
class CappedLink {
 public:
  explicit CappedLink(std::int64_t rate_bytes_per_s)
      : throttle_(booked_until_ns_, rate_bytes_per_s),
        turn_(slice_bytes(), Semaphore::Beside::kAll, kCreditSlices * slice_bytes()) {}

  std::int64_t slice_bytes() const { return throttle_.slice_bytes(); }

  // Waits until the bytes, a slice at most, may be sent.
  Task<> Pass(std::int64_t bytes) {
    if (bytes <= kUnthrottledBytes) {
      throttle_.Book(Now(), bytes);
      co_return;
    }
    const std::uint64_t user = CurrentRequester().UserKey();
    if (awaited_ == user) {
      awaited_.reset();
      returned_.NotifyAll();
    }
    Semaphore::Permit turn = co_await turn_.Acquire(bytes);
    if (const MonotonicTime passed = throttle_.Book(Now(), bytes); passed > Now())
      co_await SleepUntil(passed);
    if (bytes < slice_bytes()) co_return;
    awaited_ = user;
    holding_.Spawn(Hold(std::move(turn)));
  }

 private:
  // Smaller messages are counted but not held up, or heartbeats would starve.
  static constexpr std::int64_t kUnthrottledBytes = kKiB;
  // A user who reads one thing at a time leaves this link idle while it waits for other nodes, and
  // may make up for about a quarter of a second of that.
  static constexpr std::int64_t kCreditSlices = 1024;
  static constexpr Duration kHold = Throttle::kSlack / 4;

  // A lone sender is not in the queue while it writes, and would lose every other slice. So the
  // turn passes on only once its user is back, or after a time that the throttle's slack makes up.
  Task<> Hold(Semaphore::Permit turn) {
    if (awaited_) co_await returned_.Wait(Now() + kHold);
    turn.GiveBack(slice_bytes());
  }

  std::atomic<std::int64_t> booked_until_ns_ = 0;
  Throttle throttle_;
  Semaphore turn_;
  std::optional<std::uint64_t> awaited_;
  Signal returned_;
  Scope holding_;
};

}  // namespace upwell
