// The value that every cell must hold: a fixed function of its coordinates, which does not compress
// except on land.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "grid/layout.h"
#include "upwell/box.h"

namespace upwell::bench {

// Fills `out`, which has room for exactly the cells of `box`. The share `land` of the last two
// dimensions holds the fill value, in squares. As float32 the other cells are finite.
void MakeValues(const Layout& layout, double land, const Box& box, std::span<std::byte> out);

// Counts the cells that a read of `box` should not have returned. A cell may hold its value. It may
// hold the fill value instead unless it is in one of the `written` boxes, which are asked for only
// if that matters.
std::int64_t CountWrongCells(const Layout& layout, double land, const Box& box,
                             std::span<const std::byte> cells,
                             const std::function<std::vector<Box>()>& written);

}  // namespace upwell::bench
