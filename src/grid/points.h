// Copies the cells under scattered points.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "grid/partials.h"

namespace upwell {

// Where each cell of `part` lies in a buffer that holds `whole`, in cells and in C order. Along the
// dimensions in `skipped`, only the start of `whole` is counted.
std::vector<std::int64_t> OffsetsOf(Box part, const Box& whole, DimMask skipped);

// For each point and then each offset, takes the cell at their sum from `from`, and appends it to
// `to`.
void GatherCells(std::span<const std::int64_t> points, std::span<const std::int64_t> offsets,
                 const std::byte* from, std::byte* to, std::int64_t cell_bytes);
// The reverse.
void ScatterCells(std::span<const std::int64_t> points, std::span<const std::int64_t> offsets,
                  const std::byte* from, std::byte* to, std::int64_t cell_bytes);

}  // namespace upwell
