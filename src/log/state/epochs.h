// Lets an array's later steps lie on other shards, when the cluster has grown or shrunk.
//
// No chunk that was ever written or cleared changes its shard, so nothing stored is moved. Epochs
// are only added, and all of an array's entries have them, those that snapshots see too. So no
// revert undoes one. See docs/internals/growth.md.
#pragma once

#include "log/state/commit_rules.h"
#include "log/state/state.h"

namespace upwell {

// Spreads the first chunks of successive arrays, which for small ones are their only chunks.
std::int64_t ShardOffsetOf(ArrayId array, std::int64_t shard_count);

// No step from this one on has ever been written or cleared. It never falls, provided that whatever
// lowers `SettledSteps` first keeps it in `ArrayEntry::touched_steps`.
std::int64_t TouchedSteps(const ArrayEntry& array);

// Keeps `TouchedSteps` above the steps that the commit has cleared.
void NoteClearedSteps(LogState& state, const CommittedWrite& write);

// Whether steps that it has yet to get would lie on other shards than those in use, and need not.
bool WantsEpoch(const LogState& state, const ArrayEntry& array);

// Passes over the arrays that want none.
Status BeginEpochs(LogState& state, const pb::NewEpochs& record);

// Fails with kOutdated if the part was cut by a layout that puts some of its chunks on other shards
// than this one does. Requires the part's box, of the layout's rank.
Status CheckEpoch(const ArrayEntry& array, const pb::Part& part, const Box& box);
// The same for all of a request's parts and tickets. It passes over what is malformed.
Status CheckEpochs(const Catalog& catalog, const pb::Change& request);

}  // namespace upwell
