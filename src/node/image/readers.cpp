#include "node/image/readers.h"

#include <algorithm>

namespace upwell {

// Drops are for good, so the oldest reader has dropped the least.
std::vector<Box> Readers::DroppedParts(const ChunkKey& chunk, Version version) const {
  std::shared_ptr<const ArrayEntry> oldest = present_->Find(chunk.array);
  Version oldest_at = kLatest;
  const auto consider = [&](std::shared_ptr<const ArrayEntry> array, Version at) {
    if (at < version || at >= oldest_at || !array) return;
    oldest = std::move(array);
    oldest_at = at;
  };
  consider(at_checkpoint_->Find(chunk.array), checkpoint_);
  for (const Catalog* catalog : {present_.get(), at_checkpoint_.get()}) {
    for (const auto& [name, snapshot] : catalog->snapshots)
      consider(catalog->Find(chunk.array, *snapshot), snapshot->version);
  }
  std::vector<Box> parts;
  if (oldest == nullptr) return parts;
  const int dim = oldest->layout->order_dim;
  for (const auto& [start, stop] : oldest->dropped.runs()) {
    Box part = oldest->layout->BoxOf(chunk);
    part[dim] = {std::max(part[dim].start, start), std::min(part[dim].stop, stop)};
    if (part.cell_count() > 0) parts.push_back(part);
  }
  return parts;
}

}  // namespace upwell
