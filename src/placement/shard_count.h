// Chooses how many shards a cluster uses, as its nodes come and go.
#pragma once

#include <cstddef>

#include "log/state/state.h"

namespace upwell {

// What a cluster is founded with, if it is large enough.
inline constexpr int kShardsPerNode = 8;

// The number that it was founded with, doubled as often as `nodes` need to have about their share
// of then, or `kShardsPerNode` if that is less. It keeps the number in use unless that is too small
// or four times too large, so a node that comes and goes changes nothing.
std::size_t ShardsWanted(const LogState& state, std::size_t nodes);

// The record that takes the cluster a step towards that, if one is due. Shards come into use only
// once they can take writes.
std::optional<pb::Record> PlanShardCount(const LogState& state, std::size_t nodes);

}  // namespace upwell
