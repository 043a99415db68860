// Boxes that will probably hold a reader's next reads, when no pattern says exactly where they are.
#pragma once

#include <vector>

#include "forecast/fits.h"

namespace upwell {

// A box that follows a storm, or a worker's next step in a small pool, moves by uneven amounts. So
// each envelope spans all the moves that its box has lately made. There is one for each box of a
// round, in the order of their reads. There are none if they would waste too many bytes for
// a reader that takes `interval` for each read.
std::vector<Box> Envelopes(const History& reads, const Layout& layout, Duration interval);

}  // namespace upwell
