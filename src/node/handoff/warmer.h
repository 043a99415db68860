// Gives a shard's next owner the images that its present owner's readers use.
#pragma once

#include "base/counters.h"
#include "node/common/options.h"
#include "node/image/images.h"
#include "node/replica/log_view.h"
#include "rpc/caller.h"
#include "rpc/reply.h"
#include "wire/peer_methods.h"

namespace upwell {

// Forecasts need no handover: each read's hint brings its reader's whole forecast.
class Warmer {
 public:
  Warmer(const LogView& log, const NodeOptions& options, Caller& caller, Counters& counters,
         MemoryCache& memory, Images& images)
      : log_(log),
        options_(options),
        caller_(caller),
        warmed_bytes_(counters["warmed_bytes"]),
        memory_(memory),
        images_(images) {}

  // Call before serving these shards. Does what it can in a short while, and only for those that
  // this node will own and that have their two copies meanwhile.
  Task<> WarmFor(const std::vector<ShardId>& shards);

  Answered<HotChunksMethod> HotChunks(const pb::HotChunksRequest& request);

 private:
  Task<Status> WarmFrom(std::string address, pb::HotChunksRequest request,
                        std::int64_t budget_bytes);
  Task<Status> Copy(const std::string& address, const Layout& layout,
                    std::span<const ChunkKey> chunks);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  std::int64_t& warmed_bytes_;
  MemoryCache& memory_;
  Images& images_;
};

}  // namespace upwell
