#include "node/writeback/views.h"

#include <algorithm>

#include "base/bytes.h"

namespace upwell {
namespace {

// The catalog's arrays as of `version`, and the former entries that its snapshots see.
ReadableView::List ClaimsOf(std::shared_ptr<const Catalog> catalog, Version version) {
  return [catalog = std::move(catalog), version](ArrayId first, ArrayId last,
                                                 const ReadableView::Visit& visit) {
    const auto& arrays = catalog->arrays;
    for (auto array = arrays.lower_bound(first); array != arrays.end() && array->first <= last;
         ++array) {
      visit(array->first, version, array->second->FreedChunkSteps());
    }
    const CatalogHistory& history = catalog->history();
    for (auto entry = history.by_id().lower_bound({first, Version{}});
         entry != history.by_id().end() && entry->first.first <= last; ++entry) {
      const FormerEntry& former = *entry->second;
      visit(former.array->id(), history.NewestViewer(former.name, former.until).value(),
            former.array->FreedChunkSteps());
    }
  };
}

}  // namespace

std::vector<ReadableView> ViewsOf(const LogState& state) {
  const std::shared_ptr<const Catalog>& catalog = state.catalog;
  std::vector<ReadableView> views;
  for (const auto& [name, entry] : catalog->snapshots) {
    // Each of thousands of moments is asked about one chunk after another of the same array.
    views.push_back({entry->version,
                     [catalog, snapshot = entry, id = ArrayId{},
                      array = std::shared_ptr<const ArrayEntry>()](const ChunkKey& chunk) mutable {
                       if (std::exchange(id, chunk.array) != chunk.array)
                         array = catalog->Find(id, *snapshot);
                       return array && !array->IsFreed(chunk);
                     },
                     entry->copy ? ClaimsOf(entry->copy, entry->version) : nullptr,
                     // The first function keeps the catalog alive.
                     [catalog = catalog.get(), version = entry->version](const ChunkKey& chunk) {
                       return catalog->NextVersionWith(chunk, version);
                     },
                     Checksum(name, entry->moment ? entry->moment->left_out_size() : 0)});
  }
  std::ranges::sort(views, {}, &ReadableView::version);
  views.push_back({state.version,
                   [catalog](const ChunkKey& chunk) {
                     const auto array = catalog->Find(chunk.array);
                     return array && !array->IsFreed(chunk);
                   },
                   ClaimsOf(catalog, state.version)});
  return views;
}

}  // namespace upwell
