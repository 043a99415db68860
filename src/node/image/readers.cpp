#include "node/image/readers.h"

#include <algorithm>

namespace upwell {

std::vector<Box> Readers::DroppedParts(const ChunkKey& chunk, Version version) const {
  std::shared_ptr<const Layout> layout;
  RangeSet dropped;
  const auto consider = [&](const std::shared_ptr<const ArrayEntry>& array, Version at) {
    if (at < version || !array) return;
    if (std::exchange(layout, array->layout) == nullptr) dropped = array->dropped;
    dropped.Intersect(array->dropped);
  };
  consider(present_->Find(chunk.array), kLatest);
  consider(at_checkpoint_->Find(chunk.array), checkpoint_);
  for (const Catalog* catalog : {present_.get(), at_checkpoint_.get()}) {
    for (const auto& [name, snapshot] : catalog->snapshots)
      consider(catalog->Find(chunk.array, *snapshot), snapshot->version);
  }
  std::vector<Box> parts;
  if (layout == nullptr) return parts;
  const int dim = layout->order_dim;
  for (const auto& [start, stop] : dropped.runs()) {
    Box part = layout->BoxOf(chunk);
    part[dim] = {std::max(part[dim].start, start), std::min(part[dim].stop, stop)};
    if (part.cell_count() > 0) parts.push_back(part);
  }
  return parts;
}

}  // namespace upwell
