// The rules that keep a second layout true. See log/state/second_layout.h.
#pragma once

#include "log/state/commit_rules.h"

namespace upwell {

// The entry of a new copy of `array`.
Result<ArrayEntry> NewCopyOf(const ArrayEntry& array, const pb::Edit::AddLayout& edit, ArrayId id);

// Each changes one of the array's layouts. After a failure, the array is of no use.
Status ClaimSteps(ArrayEntry& array, const pb::Edit::LayoutClaim& edit);
Status EndClaim(ArrayEntry& array, const pb::Edit::LayoutClaim& edit);
// Counts dropped steps as covered, and bounds what the layouts take to describe.
void TidyLayouts(ArrayEntry& array);

// Whether the claim of that key allows `box` of the copy to be written.
Status CheckClaimed(const Catalog& catalog, const ArrayEntry& copy, const Box& box,
                    std::uint64_t key);
// Takes the steps that have just been written out of every cover and claim.
void UncoverWritten(LogState& state, const CommittedWrite& write);
// Has the steps built again that an attach along `axis` has just given cells, from `start` on.
void UncoverAttached(ArrayEntry& array, int axis, std::int64_t start);
// Below level 4 they stayed covered, so this is done for every attached array as the level rises.
void UncoverAllAttached(LogState& state);
// Has the steps of a copy that lost a write built again. No flush can wait for the builders.
void UncoverLost(LogState& state, const pb::Losses& losses);

Status NoSuchLayout(const ArrayEntry& array);
Status BelongsToLayout(const ArrayEntry& copy);

}  // namespace upwell
