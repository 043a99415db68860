#include "node/writeback/views.h"

#include <algorithm>

namespace upwell {
namespace {

ReadableView ViewOf(const Catalog& catalog, Version version) {
  ReadableView view{version};
  for (const auto& [id, array] : catalog.arrays) view.dropped_steps[id] = array->FreedChunkSteps();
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

}  // namespace upwell
