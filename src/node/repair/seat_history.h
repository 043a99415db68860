// Remembers who has held each shard, to say whose disk may have a write that is missing.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "node/replica/log_view.h"

namespace upwell {

// Every node keeps it, since it may be given any shard. It goes back to the shard's root.
class SeatHistory {
 public:
  explicit SeatHistory(const LogView& log) : log_(log) {}

  void OnRecord(const AppliedRecord& applied);

  // The nodes, in order, that took the commit, or that joined later and have stopped since. For a
  // commit that this node never saw logged, all the others.
  std::vector<NodeId> HoldersOf(ShardId shard, Version commit) const;

 private:
  struct Tenure {
    NodeId node{};
    Version joined{};
    Version left = kLatest;
  };

  void Update(ShardId shard);

  const LogView& log_;
  Version known_from_{};  // The log before it had been trimmed when this node started.
  std::vector<std::map<MemberId, Tenure>> shards_;
  std::map<MemberId, std::set<ShardId>> ever_seated_;  // Of the members that are not gone.
};

}  // namespace upwell
