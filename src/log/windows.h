// Retention: which steps a commit frees because it has published newer ones, which arrays a
// group's window covers, and when a cycle begins.
#pragma once

#include <map>
#include <set>

#include "base/release.h"
#include "log/catalog.h"

namespace upwell {

// Attributes of a group. The first makes the windows of the arrays below it move together, up to
// the newest step that all of them have published. The second says how many cycles it keeps. The
// log sets the third to the names of the cycles that have just begun, with "/" between them.
inline const std::string kSharedWindowKey = "upwell:shared_window";
inline const std::string kRetainedCyclesKey = "upwell:retained_cycles";
inline const std::string kDueCyclesKey = "upwell:due_cycles";
// Marks a group or an array that was restored, and so is no cycle. The commit that sets it expires
// nothing, and brings nothing under a window.
inline const std::string kKeptKey = "upwell:kept";

// The value of `kSharedWindowKey`. 0.3.0 wrote "true", which covers nothing that joins later.
std::string SharedWindow(std::int64_t steps, const std::string& dim);

// The nearest group that has a shared window, or else the array itself.
std::string WindowOwner(const Catalog& catalog, const std::string& array);

// The new `retained_steps` of the arrays that a commit has brought under a group's window or taken
// from under it. It has made, renamed or changed those that are `edited`.
std::map<ArrayId, std::int64_t> ChangedWindows(const Catalog& before, const Catalog& after,
                                               const std::set<ArrayId>& edited);

// For each array whose window follows one of `published`, the first step that it keeps.
std::map<ArrayId, std::int64_t> FirstKeptSteps(Level level, const Catalog& catalog,
                                               const std::set<ArrayId>& published);

// Zero if a group with these attributes keeps all.
std::int64_t RetainedCycles(const Attributes& attributes);

// Cycles are children of one group whose names differ only in their numbers. This gives the name
// with a zero for each number.
std::string CyclePattern(const std::string& child);

// By group, the value of `kDueCyclesKey`. `begun` are names that have just got their first
// published step. See api/cycles.h for what follows.
std::map<std::string, std::string> DueCycles(const Catalog& catalog,
                                             const std::set<std::string>& begun);

// Only at level 3, where the highest numbers count as the newest: the cycles that make way for
// `begun`. Only a cycle that has published a step counts as kept.
std::set<std::string> ExpiredCycles(const Catalog& catalog, const std::set<std::string>& begun);

}  // namespace upwell
