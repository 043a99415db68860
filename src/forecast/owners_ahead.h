// Picks the owners that must hear of a sweep before it reaches them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "forecast/forecast.h"

namespace upwell {

// An owner that hears a forecast acts on it for some reads ahead. So a shard is told only if the
// sweep is about to reach it, and it has not heard lately. A sweep that keeps to its shards, or
// soon comes back to each, costs no message. `layout` must outlive it.
class OwnersAhead {
 public:
  explicit OwnersAhead(const Layout& layout) : layout_(&layout) {}
  void SetLayout(const Layout& layout) { layout_ = &layout; }

  // `reading` is the box whose requests carry the forecast, or null if none do.
  std::vector<ShardId> ShardsToTell(const Forecast& forecast, const Box* reading,
                                    std::span<const std::int64_t> shape);

 private:
  bool KeepsToItsShards(const Pattern& pattern, const Box& reading) const;
  void ForEachShard(Box box, auto visit) const;

  const Layout* layout_;
  Forecast last_;
  std::int64_t checked_until_ = 0;  // An index into the pattern.
  std::int64_t origin_ = 0;         // The read at the pattern's index zero, among all reads.
  absl::flat_hash_map<ShardId, std::int64_t> informed_until_;  // Among all reads.
};

}  // namespace upwell
