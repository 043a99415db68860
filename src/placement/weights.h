// Weighs nodes by the sizes of their disks.
#pragma once

#include <map>
#include <set>

#include "log/state/state.h"

namespace upwell {

// What one copy of a shard takes of each node's room, in a unit that only serves to compare them.
// It is the same for disks that differ by an eighth or less, and for all nodes while one of them is
// of 0.6.0, which does not tell its size.
std::map<NodeId, std::int64_t> BurdensOfACopy(const LogState& state, const std::set<NodeId>& nodes);

}  // namespace upwell
