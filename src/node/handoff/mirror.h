// Keeps on a member's disk what the shard's owner has on its own, so that it can take over warm.
#pragma once

#include <set>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "rpc/caller.h"
#include "tiers/tier_manager.h"
#include "wire/holder_methods.h"

namespace upwell {

// Blocks come only from the owner's disk, and go only into free space, which they are the first to
// give up. So the archive's traffic does not grow. A block is checked when it is read, and says
// which version it is, so nothing here has to be fresh.
class Mirror {
 public:
  Mirror(const LogView& log, const NodeOptions& options, Caller& caller, Counters& counters,
         TierManager& tiers)
      : log_(log),
        options_(options),
        caller_(caller),
        tiers_(tiers),
        requests_(counters["requests"]),
        mirrored_bytes_(counters["mirrored_bytes"]) {}

  Task<> Run();

  // Whether this joining member should wait before it serves the shard: it would own it, and is
  // still copying from an owner that can go on meanwhile.
  bool IsWarming(ShardId shard) const;
  Task<> AwaitPass(MonotonicTime deadline) { co_await passed_.Wait(deadline); }

  Answered<ListBlocksMethod> List(const pb::ListBlocksRequest& request);
  Answered<CopyBlockMethod> Copy(const pb::BlockName& request);

 private:
  // The copying from one owner.
  struct Feed {
    std::set<ShardId> shards;
    MonotonicTime warm_by;  // Of the first pass: when it ended, or else when it should have.
    Scope task;
  };

  bool WillOwn(ShardId shard) const;
  std::optional<ShardId> ShardOf(const ChunkKey& chunk) const;
  Task<> Follow(MemberId owner, Feed& feed);
  Task<Result<std::uint64_t>> CopyNew(std::string address, const Feed& feed, std::uint64_t since);
  Task<Status> CopyBlock(const std::string& address, const pb::BlockName& name);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  TierManager& tiers_;
  const std::int64_t& requests_;  // From clients.
  std::int64_t& mirrored_bytes_;
  Semaphore spare_turns_{1};
  std::int64_t requests_seen_ = 0;
  Signal passed_;
  std::map<MemberId, Feed> feeds_;
};

}  // namespace upwell
