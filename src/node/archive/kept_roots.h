// Says what the shards of a state need of the archive, for those who copy or delete objects.
#pragma once

#include <vector>

#include "log/state/state.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

// By shard. Each holds the bases of its remnants, as the state's list of losses names them.
std::vector<ShardRoot> RootsToKeep(const LogState& state);

// Whether the state would hold that base of a remnant once it is noted. If not, a hold must be
// stored in the archive.
bool HoldsOnceNoted(const LogState& state, const LostPiece& base);

}  // namespace upwell
