// Steps as the command line gives them: by index or by date.
#pragma once

#include <string>

#include "upwell/upwell.h"

namespace upwell {

// Takes "A:B" with either end left out, or one value. Indices stop before B. Dates, such as
// 2027-01-06T18:00, include B, and are looked up along `dim` of the array or group `name`; they may
// give an empty range.
Result<Range> ParseSteps(const Cluster& cluster, const std::string& name, const std::string& dim,
                         std::int64_t extent, const std::string& text);

}  // namespace upwell
