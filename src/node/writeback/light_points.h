// Replaces the recovery point by the same one without the moments of history that have ended.
#pragma once

#include "node/archive/guarded_archive.h"
#include "node/archive/pulse_keeper.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

// Whether the point has history that had ended by `later`.
bool HasEndedMoments(const LogState& point, const LogState& later);

// For an archive that is too full for a newer point. All arrays and named snapshots stay as they
// were, even those that have been deleted since. `present` must be a state in which this node is
// the committer, and that it names no other point after. Fails with kNotFound if there is no point.
Task<Status> LightenRecoveryPoint(GuardedArchive& archive, PulseKeeper& pulse, ArchiveIndex& index,
                                  LogState present, Version kept_base);

}  // namespace upwell
