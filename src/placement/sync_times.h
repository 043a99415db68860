// How long a disk has lately taken to sync, at best.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace upwell {

// Any disk is slow now and then, so only the quickest of a few seconds counts. Reads no clock.
class SyncTimes {
 public:
  void Note(Duration took, MonotonicTime now) {
    syncs_.push_back({took, now});
    while (syncs_.size() > kFewestSyncs && syncs_.front().ended < now - kSpan) syncs_.pop_front();
  }

  // Zero until there have been enough.
  Duration Quickest() const {
    return syncs_.size() < kFewestSyncs ? 0ns : std::ranges::min(syncs_, {}, &Sync::took).took;
  }

 private:
  struct Sync {
    Duration took;
    MonotonicTime ended;
  };
  static constexpr Duration kSpan = 4s;
  static constexpr std::size_t kFewestSyncs = 3;

  std::deque<Sync> syncs_;
};

}  // namespace upwell
