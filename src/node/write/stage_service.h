// Takes a write's pieces from its client or from other nodes, and gives receipts for them.
#pragma once

#include "base/counters.h"
#include "node/access/forwarder.h"
#include "node/access/receipts.h"
#include "node/common/options.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "node/write/combiner.h"
#include "node/write/grants.h"
#include "node/write/peer_pieces.h"
#include "node/write/piece_store.h"
#include "node/write/write_room.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class StageService {
 public:
  StageService(const LogView& log, const NodeOptions& options, Runtime& runtime, Counters& counters,
               Barriers& barriers, MemoryCache& memory, PieceStore& pieces, PeerPieces& peers,
               WriteRoom& room, Forwarder& forwarder)
      : log_(log),
        options_(options),
        runtime_(runtime),
        staged_bytes_(counters["staged_bytes"]),
        barriers_(barriers),
        memory_(memory),
        pieces_(pieces),
        peers_(peers),
        room_(room),
        grants_(counters, memory.share_bytes(MemoryUse::kInbound)),
        combiner_(log, options, runtime, counters, forwarder) {}

  Grants& grants() { return grants_; }

  Answered<StageMethod> Stage(const pb::StageRequest& request, const Call& call, Bytes cells);
  Answered<StageMethod> StageForwarded(const pb::ForwardedStage& forwarded, const Call& call,
                                       Bytes cells);

  // For `Server::Options`: the memory that such a message takes until it is answered.
  Task<Semaphore::Permit> Admit(std::uint16_t method, const std::string& head, std::int64_t bytes);

 private:
  struct Named {
    std::vector<PeerPieces::Wanted> pieces;  // Their cells may be compressed.
    std::vector<ShardId> shards;             // Of each piece.
    std::vector<Cut> cuts;
    std::int64_t bytes = 0;
  };

  Result<Named> PiecesNamedBy(const pb::StageRequest& request, const Account& account) const;
  Task<Result<pb::StageResponse>> Take(const pb::StageRequest& request, const Origin& from,
                                       Bytes cells, bool trusted);
  Task<Result<pb::StageResponse>> Keep(const pb::StageRequest& request, const Origin& from,
                                       Named named);
  Task<Status> Copy(Named& named, Version began);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  std::int64_t& staged_bytes_;
  Barriers& barriers_;
  MemoryCache& memory_;
  PieceStore& pieces_;
  PeerPieces& peers_;
  WriteRoom& room_;
  Grants grants_;
  Combiner combiner_;
  Receipts receipts_{options_.peer_token};
};

}  // namespace upwell
