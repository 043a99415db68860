// The rule for restarted runs at level 7, kept so that its logs replay. Never change it.
#pragma once

#include "log/datasets/renewal.h"

namespace upwell::level7 {

// A restart supersedes its steps. But if nothing has been published since the last one, it may be
// a slow rank's call or a second crash. So what was written in between stays, and is mixed.
void Supersede(const ArrayEntry& array, const pb::Edit::Steps& unpublish, RerunMarks& marks);

// `after` has the change's edits.
Result<Renewal::Plan> PlanRenewal(const LogState& state, const Catalog& after,
                                  const pb::Change& change, const CommittedWrite& write);

}  // namespace upwell::level7
