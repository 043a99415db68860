// Tells how many bytes arrays take in the shards that this node owns.
#pragma once

#include <map>

#include "node/operator/inspect_methods.h"
#include "node/replica/log_view.h"
#include "node/write/dirty_chunks.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

class StoredSizes {
 public:
  StoredSizes(const LogView& log, ArchiveIndex& index, const DirtyChunks& dirty)
      : log_(log), index_(index), dirty_(dirty) {}

  Answered<SizesMethod> Measure(const pb::SizesRequest& request, const Call& call);

 private:
  using Sizes = std::map<ArrayId, std::int64_t>;

  // Adds to the arrays that `sizes` lists. Fails if it has not finished at the deadline.
  Task<Status> AddShard(ShardId shard, Sizes& sizes, MonotonicTime deadline);

  const LogView& log_;
  ArchiveIndex& index_;
  const DirtyChunks& dirty_;
};

}  // namespace upwell
