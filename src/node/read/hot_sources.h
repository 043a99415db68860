// Puts a helper's questions to the members that serve its chunks.
#pragma once

#include <map>

#include "base/single_flight.h"
#include "node/common/options.h"
#include "node/read/image_service.h"
#include "node/replica/log_view.h"
#include "rpc/caller.h"
#include "runtime/runtime.h"
#include "wire/peer_methods.h"

namespace upwell {

// Checks go to the owner, and so do requests for old images, which only its caches may have. A step
// that was just written is in every member's journal, and is wanted by all helpers at once. So each
// helper keeps a small window of such images coming from each member, and the faster sends more.
class HotSources {
 public:
  struct Fetched {
    Reply<pb::FetchImagesResponse> reply;
    bool local = false;
  };

  HotSources(const LogView& log, const NodeOptions& options, Runtime& runtime, Caller& caller,
             ImageService& local)
      : log_(log), options_(options), runtime_(runtime), caller_(caller), local_(local) {}

  // `request` names `chunk` alone. It waits for a member that is busy, but not for a silent one.
  Task<Result<Fetched>> Fetch(const Layout& layout, const ChunkKey& chunk,
                              const pb::FetchImagesRequest& request);

  void OnCommit(const CommittedWrite& write);

 private:
  struct Written {
    std::uint32_t step = 0;
    Version version{};
  };

  bool WasJustWritten(ShardId shard, const ChunkKey& chunk) const;
  Task<MemberId> AwaitRoom(ShardId shard, std::int64_t bytes);
  std::optional<MemberId> MemberWithRoom(ShardId shard, std::int64_t bytes) const;
  Task<Result<Fetched>> Ask(MemberId source, const pb::FetchImagesRequest& request);
  Task<bool> IsAlive(MemberId source);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Caller& caller_;
  ImageService& local_;
  absl::flat_hash_map<ArrayId, Written> last_written_;
  std::map<MemberId, std::int64_t> coming_bytes_;  // No entry is zero.
  std::map<ShardId, Semaphore> turns_;             // At waiting for room.
  Signal arrived_;
  SingleFlight<MemberId, bool> probes_;
};

}  // namespace upwell
