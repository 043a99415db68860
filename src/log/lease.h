// Tracks how long a member may answer without a barrier.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace upwell {

// Reads no clock. Starts expired.
class Lease {
 public:
  // Counts from the barrier's start, because a record may be logged while its reply is on the way.
  void Renew(MonotonicTime barrier_began, Duration length) {
    expiry_ = std::max(expiry_, barrier_began + length);
  }

  MonotonicTime expiry() const { return expiry_; }
  bool HeldAt(MonotonicTime now) const { return now < expiry_; }

  // How long another node must wait, after it saw a record in the log, until no member holds a
  // lease that ignores that record. The extra quarter covers clocks that run 10% fast and slow.
  static Duration LongestLife(Duration length) { return length + length / 4; }

 private:
  MonotonicTime expiry_ = MonotonicTime::min();
};

}  // namespace upwell
