// Which steps and cycles a commit frees, because it has published newer ones.
#pragma once

#include <map>
#include <set>

#include "log/catalog.h"

namespace upwell {

// Attributes of a group. The first makes the windows of the arrays below it move together, up to
// the newest step that all of them have published. The second says how many cycles it keeps.
inline const std::string kSharedWindowKey = "upwell:shared_window";
inline const std::string kRetainedCyclesKey = "upwell:retained_cycles";

// For each array whose window follows one of `published`, the first step that it keeps.
std::map<ArrayId, std::int64_t> FirstKeptSteps(const Catalog& catalog,
                                               const std::set<ArrayId>& published);

// Cycles are children of one group whose names differ only in their numbers, and the highest
// numbers are the newest. This gives the name with a zero for each number.
std::string CyclePattern(const std::string& child);
bool IsNewerCycle(const std::string& child, const std::string& other);

// The cycles that make way for `begun`: names that have just got their first published step. Only
// a cycle that has published a step counts as kept, so an empty one never pushes a full one out.
std::set<std::string> ExpiredCycles(const Catalog& catalog, const std::set<std::string>& begun);

}  // namespace upwell
