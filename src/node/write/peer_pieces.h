// Passes pieces between nodes. A piece is immutable, so any node that has one may supply it.
#pragma once

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/write/piece_store.h"
#include "rpc/caller.h"
#include "rpc/reply.h"
#include "wire/peer_methods.h"

namespace upwell {

class PeerPieces {
 public:
  struct Wanted {
    PieceKey key;
    std::int64_t size_bytes = 0;
    Bytes cells = {};  // Empty until found.

    bool lacking() const { return cells.empty(); }
  };

  PeerPieces(const LogView& log, const NodeOptions& options, Caller& caller, PieceStore& pieces,
             MemoryCache& memory)
      : log_(log), options_(options), caller_(caller), pieces_(pieces), memory_(memory) {}

  // Fills in the cells that are empty, asking the shard's other members first. Fails with kDataLoss
  // if every node says that it lacks one, and with kUnavailable if some could not be asked.
  // `members_lack` is then set to whether all the shard's serving members answered.
  Task<Status> Fetch(ShardId shard, std::span<Wanted> wanted, bool* members_lack = nullptr);

  Answered<FetchPiecesMethod> Serve(const pb::FetchPiecesRequest& request);

 private:
  Task<Status> FetchUntilExpelled(NodeId node, std::span<Wanted> wanted);
  Task<Status> FetchFrom(std::string address, std::span<Wanted> wanted);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  PieceStore& pieces_;
  MemoryCache& memory_;
};

}  // namespace upwell
