// Tells how much room arrays and names hold in the shards that this node owns.
#pragma once

#include <map>

#include "node/common/options.h"
#include "node/operator/inspect_methods.h"
#include "node/operator/page_counts.h"
#include "node/replica/barriers.h"
#include "node/write/dirty_chunks.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "wire/usage_methods.h"

namespace upwell {

// Only the arrays that the caller may read count. See journal/sharing-a-cluster.md.
class UsageService {
 public:
  UsageService(const LogView& log, const NodeOptions& options, Counters& counters,
               Barriers& barriers, ArchiveIndex& index, const DirtyChunks& dirty)
      : log_(log),
        options_(options),
        counted_pages_(counters["index_pages_counted"]),
        barriers_(barriers),
        index_(index),
        dirty_(dirty) {}

  // Counts the new pages of large shards, and keeps their sums in the archive.
  Task<> Run();

  Answered<UsageMethod> OfNames(const pb::UsageRequest& request, const Call& call);
  Answered<SizesMethod> OfArrays(const pb::SizesRequest& request, const Call& call);

 private:
  struct Shard {
    Shard(PageStore& pages, ShardId id, std::int64_t& counted) : counts(pages, id, counted) {}

    PageCounts counts;
    Semaphore turn{1};
    Version followed{};  // The revision that `Run` has last counted.
    MonotonicTime rests_until = MonotonicTime::min();
  };
  struct ArrayRoom {
    RoomSplit archived;
    std::int64_t unarchived_bytes = 0;
  };
  struct Tally {
    RoomViewers viewers;
    std::map<ArrayId, ArrayRoom> arrays = {};
    std::vector<std::uint32_t> shards = {};
    std::int64_t shard_count = 0;  // Of all nodes together.
    Status obstacle = {};
  };

  std::shared_ptr<Shard> CountsOf(ShardId id);
  Task<Status> Follow(ShardId id);
  Task<> AddOwnShards(Tally& tally);
  Task<Status> AddShard(ShardId id, Tally& tally);

  const LogView& log_;
  const NodeOptions& options_;
  std::int64_t& counted_pages_;
  Barriers& barriers_;
  ArchiveIndex& index_;
  const DirtyChunks& dirty_;
  std::map<ShardId, std::shared_ptr<Shard>> shards_;
};

}  // namespace upwell
