// Checks a transaction and turns it into the change that the log will get.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "client/cluster/client.h"
#include "client/cluster/pieces.h"
#include "grid/rounding.h"
#include "upwell/transaction.h"

namespace upwell {

// Refers to the transaction's cells.
struct PlannedChange {
  struct Part {
    std::shared_ptr<const Layout> layout;
    Box box;
    const std::byte* cells = nullptr;
    std::vector<Bytes> packed = {};  // In their place: each piece, as it came to a combiner.
    Rounding rounding = {};
  };

  pb::Change message = {};  // Without its id, `began` and acknowledgements.
  std::vector<Part> parts;  // As in the message. Empty boxes are left out.
  std::vector<PieceRef> pieces = {};
  bool for_others = false;         // A node has combined it, and so it has had its one extra hop.
  std::vector<Bytes> copies = {};  // The cells of parts that are less than their writes.

  const Transaction* of_rank = nullptr;  // If the committer may ask it about its labels.

  std::uint64_t created = 0;  // Once it has committed. See `Outcome::created`.

  std::int64_t bytes() const;
};

// A part may reach past the end of the ordering dimension, since its commit may add the steps.
enum class Goal : std::uint8_t { kCommit, kPrepare };

// Stages nothing. Asks about an array only if it is unknown or rounded, or a box does not fit it.
Task<Result<PlannedChange>> PlanChange(Client& client, const Transaction& transaction, Goal goal);

// The pieces of a change that was staged elsewhere, without their cells.
Task<Result<PlannedChange>> PlanStaged(Client& client, const pb::Change& staged);

// Lists the pieces of its parts.
void CutParts(PlannedChange& change);

// Gives each part of the message the epoch that the same one of `parts` has. False if all had it.
bool NameEpochs(std::span<const PlannedChange::Part> parts, pb::Change& message);

// Asks the cluster about the arrays that the change and its tickets write, since one of them has
// gained an epoch. The process knows them for as long as the result lasts.
using KnownArrays = std::map<ArrayId, std::shared_ptr<KnownArray>>;
Task<Result<KnownArrays>> RefreshLayouts(Client& client, const pb::Change& message);

// Cuts the parts again by their arrays' `newest` layouts, where those are not null. True if some
// pieces may now belong to other shards, which voids all acknowledgements.
bool FollowEpochs(PlannedChange& change,
                  const std::function<std::shared_ptr<const Layout>(ArrayId)>& newest);

// kShapeChanged, naming the array and its present shape.
Status ShapeChanged(const ArrayEntry& entry);

}  // namespace upwell
