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
#include "rpc/call.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class StageService {
 public:
  StageService(const LogView& log, const NodeOptions& options, Counters& counters,
               Barriers& barriers, MemoryCache& memory, PieceStore& pieces, PeerPieces& peers,
               ReaderLeases& leases)
      : log_(log),
        options_(options),
        counters_(counters),
        barriers_(barriers),
        memory_(memory),
        pieces_(pieces),
        peers_(peers),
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
  Counters& counters_;
  Barriers& barriers_;
  MemoryCache& memory_;
  PieceStore& pieces_;
  PeerPieces& peers_;
  ReaderLeases& leases_;
  Receipts receipts_{options_.peer_token};
};

}  // namespace upwell
