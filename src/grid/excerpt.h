// An excerpt of a chunk has the cells of a few regions, and takes little room for the others.
#pragma once

#include <optional>
#include <vector>

#include "grid/chunk_cells.h"
#include "grid/cuts.h"

namespace upwell {

// Boxes without strides, counted from a chunk's first cell.
using Regions = std::vector<Box>;

// The least region that has the cut.
Box RegionOf(const Layout& layout, const Cut& cut);
bool IsInOneOf(const Box& region, const Regions& regions);

// The same cells within the regions, and fill elsewhere. Nothing if such cells have no masked form.
std::optional<ChunkCells> ExcerptOf(const Layout& layout, const ChunkCells& cells,
                                    const Regions& regions);

}  // namespace upwell
