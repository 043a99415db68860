// Finds the roots of every recovery point that `recover` could begin from, logged or not.
#pragma once

#include <map>
#include <vector>

#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

class StoredPoints {
 public:
  // No point will ever need an older object than a shard's newest root, unless one of these does.
  struct Needed {
    struct Shard {
      ShardRoot newest;
      std::vector<ShardRoot> of_points;
    };
    std::vector<Shard> shards;    // Those that this node owns.
    Version recoverable{};        // The log's, at those newest roots.
    std::vector<Version> points;  // When each was taken.
    Version lightened_through{};  // None of them has a moment that had ended by then.
  };

  StoredPoints(const LogView& log, Archive& archive) : log_(log), archive_(archive) {}

  // For each that was accepted, except changes.
  void OnRecord(const pb::Record& record);

  // Fails unless it could read every point, the log's among them. One call at a time.
  Task<Result<Needed>> FindNeeded();

 private:
  const LogView& log_;
  Archive& archive_;
  // Wherever all shards had reached the checkpoint since the log's point, a committer may have
  // begun to store another. It may land at any time.
  std::map<ShardId, std::vector<ShardRoot>> unlogged_;
  std::map<Version, LogState> read_;  // By when they were taken.
};

}  // namespace upwell
