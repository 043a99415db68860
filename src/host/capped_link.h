// A cap on what all of one event loop's connections send.
#pragma once

#include "base/semaphore.h"
#include "base/units.h"
#include "host/throttle.h"

namespace upwell {

// Senders wait for the link by their requesters, a slice at a time.
class CappedLink {
 public:
  explicit CappedLink(std::int64_t rate_bytes_per_s)
      : throttle_(booked_until_ns_, rate_bytes_per_s),
        booked_(kBookedSlices * slice_bytes(), Semaphore::Beside::kSameOrHigherRank) {}

  std::int64_t slice_bytes() const { return throttle_.slice_bytes(); }

  // Waits until the bytes, a slice at most, may be sent.
  Task<> Pass(std::int64_t bytes) {
    if (bytes <= kUnthrottledBytes) {
      throttle_.Book(Now(), bytes);
      co_return;
    }
    const Rank rank = CurrentRequester().rank;
    const Semaphore::Permit turn = co_await booked_.Acquire(bytes);
    while (rank > holder_ && Now() < held_until_) co_await SleepUntil(held_until_);
    const MonotonicTime passed = throttle_.Book(Now(), bytes);
    if (bytes == slice_bytes()) {
      holder_ = rank;
      held_until_ = std::max(passed, Now()) + kHold;
    }
    co_await SleepUntil(passed);
  }

 private:
  // Smaller messages are counted but not held up, or heartbeats would starve.
  static constexpr std::int64_t kUnthrottledBytes = kKiB;
  // What is booked passes in order of booking, so it is only enough to keep the link busy.
  static constexpr std::int64_t kBookedSlices = 2;
  // A lone sender is not in the queue while it writes, and would lose every other slice to a lower
  // rank. So a whole slice keeps those off for this long, which the throttle's slack makes up for.
  static constexpr Duration kHold = Throttle::kSlack / 4;

  std::atomic<std::int64_t> booked_until_ns_ = 0;
  Throttle throttle_;
  Semaphore booked_;
  Rank holder_ = Rank::kLow;
  MonotonicTime held_until_ = MonotonicTime::min();
};

}  // namespace upwell
