#include "node/writeback/views.h"

#include <algorithm>

namespace upwell {
namespace {

ReadableView ViewOf(const Catalog& catalog, Version version) {
  ReadableView view{version};
  for (const auto& [id, array] : catalog.arrays) {
    const std::int64_t length = array->layout->chunk_shape[array->layout->order_dim];
    RangeSet& dropped = view.dropped_steps[id];
    // Only whole chunks. One at the array's end may yet grow.
    for (const auto& [start, stop] : array->dropped.runs()) {
      dropped.Add((start + length - 1) / length, stop / length);
    }
  }
  return view;
}

}  // namespace

std::vector<ReadableView> ViewsOf(const LogState& state) {
  std::vector<ReadableView> views;
  for (const auto& [name, snapshot] : state.catalog->snapshots) {
    views.push_back(ViewOf(snapshot->catalog, snapshot->version));
  }
  std::ranges::sort(views, {}, &ReadableView::version);
  views.push_back(ViewOf(*state.catalog, state.version));
  return views;
}

bool Sees(const ReadableView& view, const ChunkKey& chunk) {
  const auto dropped = view.dropped_steps.find(chunk.array);
  return dropped != view.dropped_steps.end() &&
         !dropped->second.Covers(chunk.step, std::int64_t{chunk.step} + 1);
}

}  // namespace upwell
