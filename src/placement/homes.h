// Chooses each shard's home nodes.
#pragma once

#include <set>

#include "log/state/state.h"
#include "placement/spacing.h"

namespace upwell {

// The changes that spread `copies` of each shard over two or more `nodes`, by their disks' sizes.
// The homes are on different machines, and in different racks as far as racks are named. With two
// machines, there is no third home. Only the shards that must move do.
pb::Homes PlanHomes(const LogState& state, const std::set<NodeId>& nodes, std::size_t copies);

// Whether some shard should have more or fewer homes, or could have them further apart.
// Requires that the nodes include all homes.
bool HomesCanImprove(const LogState& state, const std::set<NodeId>& nodes);

}  // namespace upwell
