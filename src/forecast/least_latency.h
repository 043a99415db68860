// Estimates how long the archive takes over a read of one size when it has no queue.
#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/time.h"

namespace upwell {

// That is the quickest read seen, but for a few that are far below all others: after one such,
// every later read would seem to have queued.
class LeastLatency {
 public:
  void Add(Duration took) {
    if (quickest_.size() == kKept) {
      if (took >= quickest_.back()) return;
      quickest_.pop_back();
    }
    quickest_.insert(std::ranges::upper_bound(quickest_, took), took);
  }

  bool known() const { return !quickest_.empty(); }
  // Requires `known()`.
  Duration value() const {
    return *std::ranges::lower_bound(quickest_, quickest_.back() / kOutlierRatio);
  }

  // The archive itself may have become slower. It takes thousands of calls to believe that.
  void Doubt() {
    for (Duration& took : quickest_) took += took / 8192;
  }

 private:
  static constexpr std::size_t kKept = 8;
  static constexpr int kOutlierRatio = 4;

  boost::container::static_vector<Duration, kKept> quickest_;  // Ascending.
};

}  // namespace upwell
