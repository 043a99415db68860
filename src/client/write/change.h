// Checks a transaction and turns it into the change that the log will get.
#pragma once

#include <memory>
#include <vector>

#include "client/cluster/client.h"
#include "client/cluster/pieces.h"
#include "upwell/transaction.h"

namespace upwell {

// Refers to the transaction's cells.
struct PlannedChange {
  struct Part {
    std::shared_ptr<const Layout> layout;
    Box box;
    const std::byte* cells = nullptr;
    std::vector<Bytes> packed = {};  // In their place: each piece, as it came to a combiner.
  };

  pb::Change message = {};  // Without its id, `began` and acknowledgements.
  std::vector<Part> parts;  // As in the message. Empty boxes are left out.
  std::vector<PieceRef> pieces = {};
  bool for_others = false;  // A node has combined it, and so it has had its one extra hop.
};

// A part may reach past the end of the ordering dimension, since its commit may add the steps.
enum class Goal : std::uint8_t { kCommit, kPrepare };

// Stages nothing. Asks for an array's shape only if it is unknown, or if a box does not fit it.
Task<Result<PlannedChange>> PlanChange(Client& client, const Transaction& transaction, Goal goal);

// The pieces of a change that was staged elsewhere, without their cells.
Task<Result<PlannedChange>> PlanStaged(Client& client, const pb::Change& staged);

// Lists the pieces of its parts.
void CutParts(PlannedChange& change);

// The cells of these pieces, for one message. If it `compresses` any, it says so in `request`.
Bytes PackPieces(const PlannedChange& change, std::span<const PieceRef> pieces, bool compresses,
                 pb::StageRequest& request);

// kShapeChanged, naming the array and its present shape.
Status ShapeChanged(const ArrayEntry& entry);

}  // namespace upwell
