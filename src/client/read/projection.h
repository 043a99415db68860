// Has nodes send something else of each piece than its plain cells.
#pragma once

#include "base/bytes.h"
#include "client/cluster/pieces.h"

namespace upwell {

// Freshness, versions and retries stay those of any read. A piece's `bytes` are what is sent of it.
class Projection {
 public:
  virtual ~Projection() = default;

  // Completes a request, which has one selection for each run of pieces from one box. `lacked` is
  // how often a node has answered that it lacks the weights of these pieces.
  virtual void Describe(const PieceList& pieces, NodeId node, int lacked,
                        pb::ReadRequest& request) = 0;
  // Replaces what came for the piece before. Different pieces may be placed at once.
  virtual void Place(const PieceRef& piece, const Bytes& answer) = 0;
  // If this is more than a chunk's size, fewer chunks go in one request.
  virtual std::int64_t ChunkCostBytes() const { return 0; }
};

}  // namespace upwell
