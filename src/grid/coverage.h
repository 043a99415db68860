// Tells whether boxes cover whole steps, without listing their cells.
#pragma once

#include <span>

#include "base/range_set.h"
#include "upwell/box.h"

namespace upwell {

// A fingerprint of the cells that the box has in one step, or zero if it has gaps. Those of boxes
// add up to that of their union just if they do not overlap, whatever their order. So a step of
// thousands of tiles takes one number.
std::uint64_t FingerprintOfCells(const Box& box, int axis);

// The steps of `all` along `axis` that one of the boxes covers, or several that do not overlap.
// Boxes that skip steps do not count.
RangeSet CoveredSteps(const Box& all, int axis, std::span<const Box> boxes);

}  // namespace upwell
