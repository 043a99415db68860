// Walks a box row by row through the dense buffers that hold its cells.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "grid/layout.h"

namespace upwell {

// Where the cells of `part` lie in a buffer that holds `whole`, in cells. Along a dimension that is
// not in the mask `dims`, the buffer has one cell, which stands for all.
struct Placement {
  Placement() = default;
  Placement(const Box& part, const Box& whole, std::uint32_t dims = ~0U) {
    std::int64_t pitch = 1;
    for (int d = part.rank() - 1; d >= 0; --d) {
      if ((dims >> d & 1U) == 0) continue;
      first += (part[d].start - whole[d].start) / whole[d].step * pitch;
      if (part[d].count() > 1) strides[d] = part[d].step / whole[d].step * pitch;
      pitch *= whole[d].count();
    }
  }

  std::int64_t first = 0;
  Coords strides{};  // Zero where the part has one index.
};

// The last dimension along which the box has several cells.
inline int RowDim(const Box& box) {
  int dim = box.rank() - 1;
  while (dim > 0 && box[dim].count() == 1) --dim;
  return dim;
}

// Calls `visit(starts)` for each row along `RowDim`, in C order, with the row's start in each
// placement. Requires a box that is not empty.
template <std::size_t N, typename Visit>
void ForEachRow(const Box& box, const std::array<Placement, N>& placements, Visit visit) {
  const int row_dim = RowDim(box);
  Coords counts{};
  for (int d = 0; d < row_dim; ++d) counts[d] = box[d].count();
  std::array<std::int64_t, N> starts{};
  for (std::size_t i = 0; i < N; ++i) starts[i] = placements[i].first;
  for (Coords at{};;) {
    visit(starts);
    int d = row_dim - 1;
    for (; d >= 0; --d) {
      const bool wraps = ++at[d] == counts[d];
      const std::int64_t moves = wraps ? 1 - counts[d] : 1;
      for (std::size_t i = 0; i < N; ++i) starts[i] += moves * placements[i].strides[d];
      if (!wraps) break;
      at[d] = 0;
    }
    if (d < 0) return;
  }
}

}  // namespace upwell
