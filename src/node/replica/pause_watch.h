// Notices pauses that the monotonic clock has missed, where the wall clock has not.
#pragma once

#include <algorithm>
#include <utility>

#include "node/common/options.h"

namespace upwell {

// A container that is restored finds its wall clock ahead, and so does a virtual machine whose
// hypervisor sets it on waking. One whose clocks all stood still cannot tell. Not thread-safe.
class PauseWatch {
 public:
  explicit PauseWatch(const NodeOptions& options) : options_(options) {}

  // Whether what began then may be far older than the monotonic clock says.
  bool HasPausedSince(MonotonicTime began, MonotonicTime now) {
    if (!options_.wall_clock_lead) return false;
    const Duration lead = options_.wall_clock_lead();
    if (lead > std::exchange(lead_, lead) + kLeastJump) noticed_at_ = std::max(noticed_at_, now);
    return began <= noticed_at_;
  }

 private:
  static constexpr Duration kLeastJump = 250ms;

  const NodeOptions& options_;
  Duration lead_ = options_.wall_clock_lead ? options_.wall_clock_lead() : Duration{};
  MonotonicTime noticed_at_ = MonotonicTime::min();
};

}  // namespace upwell
