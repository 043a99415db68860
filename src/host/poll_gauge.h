// Decides whether a blocking call polls for its answers before its thread sleeps.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace upwell {

// Waking a thread takes about as long as a small read from a node nearby. But polling only burns
// the processor if the nodes are far or slow, or waiting for this very processor. So each
// call that outlasts the polling is followed by more calls that do without. Reads no clock.
class PollGauge {
 public:
  // Gives the time until which the call is to poll.
  MonotonicTime Begin(MonotonicTime now) {
    polls_until_ = calls_to_skip_ == 0 ? now + kLength : MonotonicTime::min();
    return polls_until_;
  }

  // Call only if the call had to wait.
  void End(MonotonicTime now) {
    if (calls_to_skip_ > 0) {
      --calls_to_skip_;
    } else if (now <= polls_until_) {
      penalty_ -= (penalty_ + 7) / 8;
    } else {
      penalty_ = std::min(2 * penalty_ + 1, kMaxPenalty);
      calls_to_skip_ = penalty_;
    }
  }

 private:
  static constexpr Duration kLength = 400us;
  static constexpr int kMaxPenalty = 255;

  MonotonicTime polls_until_ = MonotonicTime::min();
  int calls_to_skip_ = 0;
  int penalty_ = 0;
};

}  // namespace upwell
