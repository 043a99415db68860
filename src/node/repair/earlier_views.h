// Finds the views by which a shard's root was swept, which a rebuild needs for its proof.
#pragma once

#include <deque>
#include <vector>

#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "tiers/archive/archive_index.h"
#include "tiers/archive/retention.h"

namespace upwell {

// They are those of the recovery point or of a checkpoint since, because a shard whose index is
// lost holds up the next point.
class EarlierViews {
 public:
  struct Found {
    std::vector<std::vector<ReadableView>> views;  // All that the root and its doubts may have had.
    LogState own;                                  // Has the likeliest for the root itself.
  };

  EarlierViews(const LogView& log, Archive& archive) : log_(log), archive_(archive) {}

  void OnRecord(const AppliedRecord& applied);

  Task<Result<Found>> Find(ShardRoot root) const;
  // The objects that settle a doubt may be restored after any number of recovery points.
  Task<Status> KeepForDoubt(const ShardRoot& root, const LogState& own) const;

 private:
  const LogView& log_;
  Archive& archive_;
  std::deque<LogState> checkpoints_;  // Since the recovery point, those that got a root.
};

}  // namespace upwell
