#include "log/datasets/footprints.h"

#include <algorithm>
#include <utility>

#include "base/limits.h"
#include "grid/cuts.h"
#include "log/records/region_lists.h"

namespace upwell {
namespace {

// Each write looks at all. One that is left out may only have a restart taken for a slow rank's.
constexpr std::size_t kMaxTiles = 1024;

Box TileOf(Box box, int axis) {
  box[axis] = {0, 1};
  return box;
}

bool Holds(const Box& tile, const Box& other) {
  return std::ranges::equal(tile, other, [](const Range& outer, const Range& inner) {
    return outer == inner ||
           (outer.step == 1 && outer.start <= inner.start && inner.stop <= outer.stop);
  });
}

bool Holds(const RerunFootprint& footprint, const Box& tile) {
  return std::ranges::any_of(footprint.tiles, [&](const Box& known) { return Holds(known, tile); });
}

// A slow rank's halo may overlap the others' tiles, and a model may come back with other tiles.
bool HoldsMostOf(const RerunFootprint& footprint, const Box& tile) {
  std::int64_t left = tile.cell_count() / 2;
  for (Box shared : footprint.tiles) {
    if (IsStrided(shared)) continue;
    for (int dim = 0; dim < tile.rank(); ++dim)
      shared[dim] = Clip(tile[dim], shared[dim].start, shared[dim].stop);
    left -= shared.cell_count();
    if (left < 0) return true;
  }
  return Holds(footprint, tile);
}

bool MakeOneBox(const Box& one, const Box& other) {
  int apart = 0;
  for (int dim = 0; dim < one.rank() && apart < 2; ++dim) {
    if (one[dim] == other[dim]) continue;
    apart += one[dim].start <= other[dim].stop && other[dim].start <= one[dim].stop ? 1 : 2;
  }
  return apart < 2 && !IsStrided(one) && !IsStrided(other);
}

}  // namespace

void RestartFootprint(std::int64_t first, const RangeSet& steps, std::uint64_t caller,
                      AttemptSheet& sheet) {
  RerunMarks& marks = sheet.marks;
  std::optional<RerunFootprint>& footprint = marks.footprint;
  if (marks.from.value_or(kMaxExtent) <= first) return;
  if (footprint && footprint->step == first && footprint->caller != caller &&
      HasGaps(*footprint, sheet)) {
    footprint->caller = caller;
    footprint->rerun = steps - marks.superseded - sheet.blank;
  } else {
    footprint = {.step = first, .caller = caller};
  }
}

void SpareRerun(const CommittedWrite::Part& part, AttemptSheet& sheet) {
  RerunMarks& marks = sheet.marks;
  if (!marks.footprint || !marks.footprint->rerun.Touches(part.box[sheet.axis])) return;
  const RangeSet rerun = std::exchange(marks.footprint->rerun, {}) & marks.superseded;
  if (part.clears() || FillsItsSteps(part, sheet.axis) ||
      HoldsMostOf(*marks.footprint, TileOf(part.box, sheet.axis))) {
    return;
  }
  marks.superseded = marks.superseded - rerun;
  sheet.Outdate(rerun);
}

void NoteTile(const CommittedWrite::Part& part, AttemptSheet& sheet) {
  std::optional<RerunFootprint>& footprint = sheet.marks.footprint;
  if (!footprint || part.clears() || !footprint->IsIn(part.box[sheet.axis])) return;
  Box tile = TileOf(part.box, sheet.axis);
  if (Holds(*footprint, tile)) return;
  std::vector<Box>& tiles = footprint->tiles;
  for (;;) {
    const auto half =
        std::ranges::find_if(tiles, [&](const Box& known) { return MakeOneBox(known, tile); });
    if (half == tiles.end()) break;
    tile = HullOfBoth(tile, *half);
    tiles.erase(half);
  }
  if (tiles.size() < kMaxTiles) tiles.push_back(tile);
}

bool HasGaps(const RerunFootprint& footprint, const Series& series) {
  Box all;
  for (const std::int64_t extent : series.array->spec.shape) all.push_back({0, extent});
  return !footprint.tiles.empty() && !Holds(footprint, TileOf(all, series.axis));
}

}  // namespace upwell
