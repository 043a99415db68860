// Steps as the command line gives them: by index or by date.
#pragma once

#include <optional>
#include <string>

#include "config/arguments.h"
#include "upwell/upwell.h"

namespace upwell {

// Of the array or group NAME, along --dim.
Result<GroupSteps> StepsOf(const Cluster& cluster, const Arguments& arguments);

// Each takes "A:B", or one value. A may be left out, and B may be left out or be "end".

// The first date and the last, as `Cluster::FindDates` takes them. None if it is not of dates.
std::optional<std::pair<std::string, std::string>> SplitDates(const std::string& text);
// Indices stop before B.
Result<Range> ParseIndices(const std::string& text, std::int64_t extent);
// Either. Dates, such as 2027-01-06T18:00, include B, and are looked up along `dim` of the array or
// group `name`; they may give an empty range.
Result<Range> ParseSteps(const Cluster& cluster, const std::string& name, const std::string& dim,
                         std::int64_t extent, const std::string& text);

}  // namespace upwell
