#include "log/state/missed_pieces.h"

#include <algorithm>

namespace upwell {

bool IsBareAt(const LostPiece& piece, Version version) {
  return !piece.is_image() && version >= piece.key.version &&
         (piece.covered_at == Version{} || version < piece.covered_at);
}

bool HoldsUpDrain(const Catalog& catalog, const LostPiece& piece, NodeId node) {
  return piece.awaited() && std::ranges::count(piece.holders, node) > 0 &&
         catalog.FindReadable(piece.key.chunk) != nullptr;
}

MissedPieces::MissedPieces(const Catalog& catalog) : catalog_(catalog) {
  for (const auto& [name, snapshot] : catalog.snapshots) {
    if (!snapshot->moment) snapshots_.push_back(snapshot);
  }
}

bool MissedPieces::Has(const LostPiece& piece) const {
  const ChunkKey& chunk = piece.key.chunk;
  const auto keeps = [&chunk](const auto& array) { return array && array->HasCellsIn(chunk); };
  if (piece.is_image() || (IsBareAt(piece, kLatest) && keeps(catalog_.Find(chunk.array))))
    return true;
  return std::ranges::any_of(snapshots_, [&](const auto& snapshot) {
    return IsBareAt(piece, snapshot->version) && keeps(catalog_.Find(chunk.array, *snapshot));
  });
}

bool MissedPieces::IsOnlyInHistory(const LostPiece& piece) const {
  const ChunkKey& chunk = piece.key.chunk;
  if (Has(piece) || catalog_.FindReadable(chunk) == nullptr) return false;
  const auto& moments = catalog_.moments();
  for (auto moment = moments.lower_bound({piece.key.version, ""});
       moment != moments.end() && IsBareAt(piece, moment->first.first); ++moment) {
    const auto array = catalog_.Find(chunk.array, *moment->second);
    if (array && array->HasCellsIn(chunk)) return true;
  }
  return false;
}

}  // namespace upwell
