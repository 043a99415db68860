// From level 5 on: which moments are kept, and for how long. See docs/internals/steps.md.
//
// A moment is a snapshot that the log takes by itself, of the version just before a change that
// has deeds. Its subject is the top-level array or group that they lie in, so that any dataset
// there can be read whole.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "log/history/deeds.h"
#include "log/state/state.h"

namespace upwell {

// What the names of moments begin with, among the catalog's snapshots.
inline constexpr std::string_view kMomentPrefix = ".moment/";

using MomentPtr = std::shared_ptr<const SnapshotEntry>;

std::string NameOfMoment(const SnapshotEntry& moment);
Status MomentHasEnded();

// Call once a change has been installed. `before` is the catalog that it met.
void KeepMoments(LogState& state, const Catalog& before, const Deeds& deeds,
                 const pb::Change& change);

// When it was taken, when that deed of it was last done, and when any was. What was done at level 5
// has only its date, and ages from the start of level 6.
pb::Stamp StampOf(const SnapshotEntry& moment);
pb::Stamp StampOf(const SnapshotEntry& moment, const pb::Deed& deed);
pb::Stamp LastStampOf(const SnapshotEntry& moment);

// Whether its time has passed by that date, and from level 6 on also while the cluster ran.
// `idle_us` is the time since the log's clock last advanced.
bool HasExpired(const LogState& state, const SnapshotEntry& moment, std::int64_t date_us,
                std::int64_t idle_us = 0);
// Whether it only stands for more of the overwrites that the moment before it stands for.
bool RepeatsMomentBefore(const Catalog& catalog, const SnapshotEntry& moment);

// A name at or below `name` that keeps no history now, although the moment keeps it. Empty if none.
std::string WithoutHistorySince(const LogState& state, const SnapshotEntry& moment,
                                const std::string& name);

// Those that keep the name and have a deed that concerns it, oldest first. "" gives all.
std::vector<MomentPtr> MomentsOf(const Catalog& catalog, const std::string& name);

}  // namespace upwell
