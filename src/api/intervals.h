// Counts a run's declared interval in the units of its labels.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "log/datasets/placing.h"
#include "upwell/info.h"

namespace upwell {

// Fails with kInvalidArgument unless the array counts time, and can count whole intervals.
Result<long double> IntervalIn(const ArraySpec& labels, Duration interval);

// The inverse of `ParseLabels`. Requires that `IntervalIn` accepts the array.
std::shared_ptr<const std::string> CellsOfLabels(const ArraySpec& labels,
                                                 const std::vector<StepLabel>& numbers);

}  // namespace upwell
