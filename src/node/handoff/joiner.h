// A member's side of a handoff: it fetches the pieces that it lacks, and reports its progress.
#pragma once

#include <set>

#include "node/common/options.h"
#include "node/handoff/mirror.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "node/write/dirty_chunks.h"
#include "node/write/peer_pieces.h"

namespace upwell {

// The same loop repairs a serving member whose pieces were damaged.
class Joiner {
 public:
  Joiner(const LogView& log, const NodeOptions& options, Appender& appender, MemoryCache& memory,
         PieceStore& pieces, DirtyChunks& dirty, PeerPieces& peers, Mirror& mirror);

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

 private:
  Task<> ConfirmLeaving();
  Task<std::map<ShardId, std::vector<PeerPieces::Wanted>>> MissingByShard() const;
  // Gives whether the shard now has every piece that its serving members can supply.
  Task<bool> Complete(ShardId shard, std::vector<PeerPieces::Wanted> wanted);
  std::vector<pb::Record> MovesFrom(pb::Role from, pb::Role to) const;

  const LogView& log_;
  const NodeOptions& options_;
  Appender& appender_;
  MemoryCache& memory_;
  PieceStore& pieces_;
  DirtyChunks& dirty_;
  PeerPieces& peers_;
  Mirror& mirror_;
  Signal seats_changed_;
};

}  // namespace upwell
