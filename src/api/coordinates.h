// Finds the coordinate that labels an array or a group, whatever is renamed meanwhile.
#pragma once

#include <optional>
#include <string>

#include "upwell/upwell.h"

namespace upwell {

// As in netCDF, it is in the same group or in one above, but not past a group that holds the
// dimension itself. One at the top level labels only the arrays beside it. `name` may be a
// reference.
Result<std::optional<Array>> FindCoordinate(const Cluster& cluster, const std::string& name,
                                            const std::string& dim, const Snapshot* snapshot);

// Lists nothing but the group in which the listed array or group lies. None at the top level.
Result<std::optional<Listing>> ListGroupAbove(const Cluster& cluster, Listing inner,
                                              const Snapshot* snapshot);

}  // namespace upwell
