// Tells a slow rank's `unpublish` from a second restart at the same step, once the rerun has
// published that step. Both make the same calls. But a slow rank is another process than the one
// that began the restart, and writes a tile that the rerun lacks.
#pragma once

#include "log/datasets/attempt_sheet.h"

namespace upwell {

// Call before the marks say that `steps`, from `first` on, are restarted.
void RestartFootprint(std::int64_t first, const RangeSet& steps, std::uint64_t caller,
                      AttemptSheet& sheet);
// Call before a write empties anything. If it may be a slow rank's, the rerun's cells stay, as
// outdated ones.
void SpareRerun(const CommittedWrite::Part& part, AttemptSheet& sheet);
// Call after it.
void NoteTile(const CommittedWrite::Part& part, AttemptSheet& sheet);

// Whether a slow rank could still have a tile to give.
bool HasGaps(const RerunFootprint& footprint, const Series& series);

}  // namespace upwell
