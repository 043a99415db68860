// Which nodes one pause could stop together.
#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "log/state.h"

namespace upwell {

// Nodes that name one machine or run on one kernel are one group. If only names tell any apart, as
// among clones of a running VM, or only kernels do, that is gone by.
struct PauseGroups {
  std::map<NodeId, std::uint32_t> numbers;  // From 1, for the nodes that are not drained.
  // The cluster cannot go on while that machine is paused, but it can while one process is. So
  // each node is then a group of its own.
  bool one_machine = false;
};
PauseGroups PauseGroupsOf(const LogState& state);

// The nodes of the one group that has all the shards' homes, if there is now another machine. They
// may not have heard of it, and so may still confirm each other's leases.
std::set<NodeId> NodesOfOutgrownGroup(const LogState& state);

}  // namespace upwell
