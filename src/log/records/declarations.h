// Keeps a group's declarations as attributes, so that they follow it through renames, snapshots,
// listings and backups.
#pragma once

#include <string>
#include <vector>

#include "log/records/records.pb.h"
#include "upwell/declarations.h"
#include "upwell/result.h"

namespace upwell {

// Patterns, one to a line.
inline const std::string kMembersKey = "upwell:members";
inline const std::string kInferredMembersKey = "upwell:inferred_members";
// A number of steps, a space and a dimension. Any other value gives no array a window.
inline const std::string kSharedWindowKey = "upwell:shared_window";
// Lines: the format, the steps, the count and the members' patterns.
inline const std::string kCyclesKey = "upwell:cycles";
inline const std::string kRetainedCyclesKey = "upwell:retained_cycles";
// The log sets these two on a cycle. The first has lines: the count and the members' patterns.
inline const std::string kCycleMembersKey = "upwell:cycle_members";
inline const std::string kFinishedKey = "upwell:finished";
// Marks a group or an array that was restored. The commit that sets it expires nothing, and brings
// nothing under a window. See log/datasets/kept.h.
inline const std::string kKeptKey = "upwell:kept";

// From level 7 on, the log sets it to the dimension that a group's arrays were made with, by
// `IsMadeWithSteps`. It is empty if they disagree, and counts only while nothing names another.
inline const std::string kMadeStepsKey = "upwell:made_steps";

// Marks a group that holds the dimension although it has no coordinate for it.
inline std::string OwnStepsKey(const std::string& dim) { return "upwell:own_steps:" + dim; }

// From level 8 on, marks a group whose variables lead late ones though the dimension orders none.
inline std::string LeadsAcrossKey(const std::string& dim) { return "upwell:leads_across:" + dim; }

// The values of `kSharedWindowKey`, `kMembersKey` and `kCycleMembersKey`.
std::string SharedWindow(std::int64_t steps, const std::string& dim);
std::string MembersText(const std::vector<std::string>& patterns);
std::string CycleMembersText(const CycleRule& rule);

// Puts the declaration in a group's attributes, or refuses it. Requires that it is not `finish`.
Status Declare(const pb::Edit::Declare& edit, Attributes& attributes);

// The refusal of a retention in a group that has not declared its cycles.
Status LacksCycles(const std::string& group);

}  // namespace upwell
