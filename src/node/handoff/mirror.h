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

// Blocks come only from the owner's disk, and from its memory when it stops, so the archive's
// traffic does not grow. Until this node is about to be the owner, they go only into free space,
// which they are the first to give up. A block is checked when it is read, and says which version
// it is, so nothing here has to be fresh.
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
  // Once `stop` is set, has the next owners of this node's shards copy its blocks, and sets `done`.
  Task<> HandOver(Future<bool> stop, Future<bool> done);

  // Whether this joining member should wait before it serves the shard: it would own it, and is
  // still copying from an owner that can go on meanwhile.
  bool IsWarming(ShardId shard) const;
  Task<> AwaitPass(MonotonicTime deadline) { co_await passed_.Wait(deadline); }

  Answered<ListBlocksMethod> List(const pb::ListBlocksRequest& request);
  Answered<CopyBlockMethod> Copy(const pb::BlockName& request);
  Answered<InheritMethod> Inherit(const pb::InheritRequest& request);

 private:
  // The copying from one owner.
  struct Feed {
    std::set<ShardId> shards;
    MonotonicTime warm_by;  // When the first passes ended, or else when they should have.
    bool owner_stops = false;
    Scope task;
  };

  // A handoff waits for the first two, which leave out the shards that this node will not own.
  enum class Pass : std::uint8_t { kInUse, kNeeded, kAll };

  std::optional<Version> VersionToBequeath(const ChunkKey& chunk) const;
  bool WillOwn(ShardId shard) const;
  bool Needs(const Feed& feed, ShardId shard) const;
  std::optional<ShardId> ShardOf(const ChunkKey& chunk) const;
  void Restart(MemberId owner, Feed& feed);
  Task<> Follow(MemberId owner, Feed& feed);
  Task<Result<std::uint64_t>> CopyNew(std::string address, const Feed& feed, std::uint64_t since,
                                      Pass pass);
  Task<Status> CopyBlock(const std::string& address, const Feed& feed, const pb::BlockName& name);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  TierManager& tiers_;
  const std::int64_t& requests_;  // From clients.
  std::int64_t& mirrored_bytes_;
  Semaphore spare_turns_{1};
  std::int64_t requests_seen_ = 0;
  std::int64_t served_ = 0;  // Blocks and further pages, to other nodes.
  bool stopping_ = false;
  Signal passed_;
  std::map<MemberId, Feed> feeds_;
};

}  // namespace upwell
