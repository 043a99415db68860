// Chooses each shard's two home nodes.
#pragma once

#include <set>
#include <vector>

#include "log/state.h"

namespace upwell {

// The changes that spread the shards evenly over `nodes`, with the two homes on different machines
// wherever there are two, and in different racks wherever racks are named. Only the shards that
// must move do. Requires at least two nodes, sorted.
pb::Homes PlanHomes(const LogState& state, const std::vector<NodeId>& nodes);

// Whether the nodes are on more than one machine.
bool SpanMachines(const LogState& state, const std::set<NodeId>& nodes);

// Whether the nodes are on one machine, while founders that may be on another have yet to join.
bool AwaitSecondMachine(const LogState& state, const std::set<NodeId>& nodes);

// Whether these nodes alone could take the cluster's writes: there are two, and they are on two
// machines if the cluster is.
bool CanTakeWrites(const LogState& state, const std::set<NodeId>& nodes);

// Whether losing one rack could take both nodes. Nodes that name no rack share none.
bool ShareRack(const LogState& state, NodeId a, NodeId b);

}  // namespace upwell
