// Gives a run that was amid a restart before level 8 the marks of log/datasets/attempts.h. No cell
// changes, and none is marked for emptying that was not before.
#pragma once

#include <span>

#include "log/datasets/attempt_sheet.h"

namespace upwell {

// Level 7 did not say where the model has yet to write. This is worked out when a change first
// meets such marks, so it also serves those that a revert or a restore brings back. `sheets` are
// those of one run, as they are in `catalog`.
void ConvertMarksOfLevel7(std::span<AttemptSheet* const> sheets, RunRoles& roles,
                          const Catalog& catalog);

// For the rise from below level 7, where withdrawn steps had no marks. They keep their cells, as
// they did then, and so must be written whole once a rerun has begun them.
void MarkWithdrawnSteps(LogState& state);

}  // namespace upwell
