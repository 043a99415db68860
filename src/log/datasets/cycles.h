// From level 5 on: when a cycle is finished, and which cycles that deletes.
#pragma once

#include <set>
#include <string>

#include "log/state/catalog_draft.h"

namespace upwell {

// These two are edits. The second undoes the first for each cycle that the array is or lies in,
// which is then judged by its steps.
Status FinishCycle(CatalogDraft& draft, const std::string& name);
Status UnfinishCycles(CatalogDraft& draft, const std::string& array);

bool WasFinishedByCall(const Attributes& cycle);

// Gives the cycles that a change has named, and all those of the `declaring` groups, the members of
// their rule. Returns those whose members have changed.
std::set<std::string> GiveCyclesMembers(CatalogDraft& draft,
                                        const std::set<std::string>& declaring);

// Brings `kFinishedKey` up to date. Returns the groups in which the change has finished a cycle.
// The runs or members of the `regrouped` groups have changed.
Result<std::set<std::string>> NoteFinishedCycles(CatalogDraft& draft,
                                                 const std::set<std::string>& declaring,
                                                 const std::set<std::string>& regrouped);

// Marks as restored the cycles that a revert of `name` has brought back to a group that retains
// only some, and the one that the name is or lies in.
Status SpareRevertedCycles(CatalogDraft& draft, const std::string& name);

// The whole names of the cycles that the group is not to keep.
std::vector<std::string> ExpiredCyclesOf(const Catalog& catalog, const std::string& group);

}  // namespace upwell
