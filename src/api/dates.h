// The dates of a coordinate's cells.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "upwell/info.h"
#include "upwell/result.h"

namespace upwell {

// As `Cluster::DatesOf` gives them. Fails with kInvalidArgument if the coordinate holds no dates.
Result<std::vector<std::string>> DatesIn(const ArrayInfo& coordinate,
                                         std::span<const std::byte> cells);

}  // namespace upwell
