// How fast a reader reads when nothing holds it up.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace upwell {

// A rate and a burst, as for a token bucket. Both are zero while unknown.
struct Pace {
  bool known() const { return interval > Duration{}; }
  // When the read that is `reads` ahead is expected, counted from the start of the present one.
  Duration Expected(std::int64_t reads) const { return reads * interval; }
  // The soonest that it is likely to come.
  Duration Earliest(std::int64_t reads) const { return Expected(reads) * 3 / 4 - burst * 3 / 2; }

  Duration interval{};  // The mean.
  Duration burst{};     // The most by which recent reads ran ahead of 3/4 of that.
};

class PaceMeter {
 public:
  // Slower readers count as this slow, so that millions of intervals fit in a `Duration`.
  static constexpr Duration kMaxInterval = 10min;
  static constexpr int kMemory = 16;  // In reads.

  // `gap` is the time since the read before, less what the reader spent waiting for loads.
  void Add(Duration gap) {
    gap = std::clamp<Duration>(gap, 1us, kMaxInterval);
    ahead_ = std::clamp(ahead_ + pace_.interval * 3 / 4 - gap, Duration{}, kMaxInterval);
    pace_.burst = std::max(ahead_, pace_.burst - pace_.burst / (2 * kMemory));
    samples_ = std::min(samples_ + 1, kMemory);
    pace_.interval += (gap - pace_.interval) / samples_;
  }

  const Pace& pace() const { return pace_; }

 private:
  Pace pace_;
  Duration ahead_{};
  int samples_ = 0;
};

}  // namespace upwell
