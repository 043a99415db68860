#include "recovery/restoring_copy.h"

#include "base/status.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "node/archive/recovery_points.h"
#include "recovery/backup.h"
#include "recovery/moments.h"

namespace upwell {
namespace {

constexpr const char* kRestoringFolder = "restoring/";

// A backup of another life has other objects under the same names.
std::string RestoringMark(const pb::Found& found) {
  return fmt::format("{}{:016x}-{:016x}", kRestoringFolder, found.cluster_id(), found.life());
}

Task<Status> EmptyFolder(Archive& archive, std::string folder) {
  UPWELL_CO_LET(entries, co_await archive.List(std::move(folder)));
  for (const ObjectEntry& entry : entries) UPWELL_CO_TRY(co_await archive.Remove(entry.name));
  co_return Status();
}

}  // namespace

Task<Status> BeginRestoringCopy(Archive& backup, Archive& destination) {
  UPWELL_CO_LET(state, co_await ReadBackup(backup));
  UPWELL_CO_LET(source_marks, co_await backup.List(kRestoringFolder));
  if (!source_marks.empty()) {
    co_return Error(Code::kInvalidArgument,
                    "that is the copy which an unfinished recovery made; name the backup itself");
  }
  const std::string mark = RestoringMark(state.found);
  UPWELL_CO_LET(marks, co_await destination.List(kRestoringFolder));
  UPWELL_CO_LET(owners, co_await destination.List(std::string(kMarkerFolder)));
  UPWELL_CO_LET(points, co_await destination.List(std::string(kRecoveryFolder)));
  if (owners.empty() && points.empty()) {
    UPWELL_CO_TRY(co_await EndRestoringCopy(destination));
    co_return co_await destination.Put(mark, {});
  }
  // Any other pulse is that of a cluster which has run here.
  const Markers markers(owners, state.found.cluster_id());
  if (std::ranges::count(marks, mark, &ObjectEntry::name) == 0 ||
      !std::ranges::all_of(markers.pulses, &Pulse::IsFirst)) {
    co_return Error(Code::kAlreadyExists, "the destination is in use");
  }
  UPWELL_CO_TRY(co_await EmptyFolder(destination, std::string(kRecoveryFolder)));
  for (const Pulse pulse : markers.pulses) {
    UPWELL_CO_TRY(co_await destination.Remove(PulseName(state.found.cluster_id(), pulse)));
  }
  co_return Status();
}

// An archive that began as a copy still has the backup's label, but it has pulses too.
Task<Status> CheckIsNoBackup(Archive& archive) {
  UPWELL_CO_LET(labels, co_await archive.List(std::string(kBackupFolder)));
  UPWELL_CO_LET(marks, co_await archive.List(kRestoringFolder));
  if (labels.empty() || !marks.empty()) co_return Status();
  UPWELL_CO_LET(points, co_await RecoveryPoints::List(archive));
  UPWELL_CO_LET(point, co_await points.NewestSound(points.newest_era()));
  if (!point.state) co_return Status();  // No recovery can begin from it.
  UPWELL_CO_LET(markers, co_await ReadMarkers(archive, point.state->found.cluster_id()));
  if (!markers.pulses.empty()) co_return Status();
  co_return Error(Code::kInvalidArgument,
                  "the archive's place holds a backup, whose moments a cluster would delete. Point "
                  "`archive` at an empty place, and name the backup with --from");
}

Task<Status> EndRestoringCopy(Archive& destination) {
  return EmptyFolder(destination, kRestoringFolder);
}

}  // namespace upwell
