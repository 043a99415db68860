// Copies cells between dense buffers that hold strided boxes.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "upwell/box.h"

namespace upwell {

// Whether every cell of `part`, which is not empty, is a cell of `whole`.
bool IsPartOf(const Box& part, const Box& whole);

// Copies the cells of `part` from a buffer that holds `from_box` to one that holds `to_box`.
// Every cell of `part` must be a cell of both boxes. The buffers must not overlap.
void CopyCells(const Box& part, const Box& from_box, const std::byte* from, const Box& to_box,
               std::byte* to, std::int64_t cell_bytes);

// Packs the box's cells, which lie `stride_bytes` apart from `first` on, into `to` in C order.
void GatherCells(const Box& box, const std::byte* first, std::span<const std::int64_t> stride_bytes,
                 std::byte* to, std::int64_t cell_bytes);

// Requires a whole number of cells.
void FillCells(std::span<std::byte> cells, std::string_view value);
bool AllCellsAre(std::span<const std::byte> cells, std::string_view value);

}  // namespace upwell
