// Finds the shards that a cluster added after a recovery point, and wrote to before it was lost.
#pragma once

#include <vector>

#include "log/state/state.h"
#include "runtime/archive.h"

namespace upwell {

// The point's shards, and then all others that have a folder in the archive.
Task<Result<std::vector<ShardId>>> ListArchivedShards(Archive& archive, const LogState& point);

}  // namespace upwell
