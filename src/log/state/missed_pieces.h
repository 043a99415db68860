// Tells the lost writes that users miss from those that only history lacks.
#pragma once

#include <memory>
#include <vector>

#include "log/state/catalog.h"
#include "log/state/lost_pieces.h"

namespace upwell {

// Whether an image of that version may have the piece's hole.
bool IsBareAt(const LostPiece& piece, Version version);

// A drained node never returns, so a piece that only history needs counts too.
bool HoldsUpDrain(const Catalog& catalog, const LostPiece& piece, NodeId node);

// The catalog must outlive it.
class MissedPieces {
 public:
  explicit MissedPieces(const Catalog& catalog);

  // Whether the present, or a snapshot that a user took, may lack its cells. An image always
  // counts.
  bool Has(const LostPiece& piece) const;
  // Whether moments of history may lack its cells, and nothing else does.
  bool IsOnlyInHistory(const LostPiece& piece) const;
  // Whether it holds up flushes and backups.
  bool Awaits(const LostPiece& piece) const { return piece.awaited() && Has(piece); }

 private:
  const Catalog& catalog_;
  std::vector<std::shared_ptr<const SnapshotEntry>> snapshots_;
};

}  // namespace upwell
