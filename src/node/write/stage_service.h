// Takes a write's pieces from its client or from other nodes, and gives receipts for them.
#pragma once

#include "base/counters.h"
#include "node/access/receipts.h"
#include "node/common/options.h"
#include "node/lease/reader_leases.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "node/write/peer_pieces.h"
#include "node/write/piece_store.h"
#include "node/write/write_room.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class StageService {
 public:
  StageService(const LogView& log, const NodeOptions& options, Counters& counters,
               Barriers& barriers, MemoryCache& memory, PieceStore& pieces, PeerPieces& peers,
               WriteRoom& room, ReaderLeases& leases)
      : log_(log),
        options_(options),
        staged_bytes_(counters["staged_bytes"]),
        barriers_(barriers),
        memory_(memory),
        pieces_(pieces),
        peers_(peers),
        room_(room),
        leases_(leases) {}

  Answered<StageMethod> Stage(const pb::StageRequest& request, const Call& call, Bytes cells);

 private:
  struct Named {
    std::vector<PeerPieces::Wanted> pieces;
    std::vector<ShardId> shards;  // Of each piece.
    std::vector<Cut> cuts;
    std::int64_t bytes = 0;
  };

  Result<Named> PiecesNamedBy(const pb::StageRequest& request, const Account& account) const;
  Task<Status> Copy(Named& named, Version began);

  const LogView& log_;
  const NodeOptions& options_;
  std::int64_t& staged_bytes_;
  Barriers& barriers_;
  MemoryCache& memory_;
  PieceStore& pieces_;
  PeerPieces& peers_;
  WriteRoom& room_;
  ReaderLeases& leases_;
  Receipts receipts_{options_.peer_token};
};

}  // namespace upwell
