// The rule for restarted runs, from level 8 on. Each variable notes which attempt its cells in a
// step are from, along its run's dimension and whatever its order. See `RerunMarks`.
//
// 1. `unpublish` asks for a new attempt at its steps, unless it keeps their cells.
// 2. The model's first write to such a step begins that attempt, which outdates the cells that its
//    variables have there.
// 3. A variable's write empties a step whose cells are all from before the restart, as footprints.h
//    tells. Any other outdated step is current again once writes have covered it.
// 4. No step is published while one of the model's variables is outdated there.
// 5. A late variable holds nothing up, and shows fill where it is outdated. See late_writes.h.
#pragma once

#include "log/datasets/renewal.h"

namespace upwell {

// `after` has the change's edits, and `state` does not. Of the arrays that the change does not
// write, it empties only those that its author may write.
Result<Renewal::Plan> PlanAttempts(const LogState& state, const Catalog& after,
                                   const pb::Change& change, const CommittedWrite& write);

// A variable that is ordered otherwise, and is told by itself to unpublish, mostly means
// its run's steps. This gives the edit as its group would have made it, and any other as it is.
pb::Edit::Steps AlongItsRun(const Catalog& before, const pb::Change& change,
                            pb::Edit::Steps unpublish);

}  // namespace upwell
