// Chooses how an array's chunks map to shards.
#pragma once

#include <cstdint>
#include <vector>

#include "upwell/array_spec.h"

namespace upwell {

// Strides for `Layout::shard_strides`. With shard `s` at home on node `s % node_count`, they spread
// one step evenly over nodes and shards, and put neighbouring tiles on different nodes. Requires a
// spec that passes `CheckSpec`.
std::vector<std::int64_t> ChooseShardStrides(const ArraySpec& spec, std::int64_t shard_count,
                                             std::int64_t node_count);

// The same where the homes follow no pattern, as after the cluster has grown. They number the
// chunks of a step in a row, so no shard gets two more of them than another.
std::vector<std::int64_t> ChooseRowStrides(const ArraySpec& spec, std::int64_t shard_count);

}  // namespace upwell
