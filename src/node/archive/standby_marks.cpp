#include "node/archive/standby_marks.h"

#include "base/sabotage.h"
#include "base/status.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"

namespace upwell {
namespace {

constexpr std::string_view kStandbyFolder = "standby/";

std::string StandbyLabel(std::uint64_t cluster_id, std::uint64_t life) {
  return fmt::format("{}{:016x}-{:016x}", kStandbyFolder, cluster_id, life);
}

Status Taken(std::string_view by) {
  return Error(Code::kAlreadyExists, "it is {}; choose an empty place", by);
}

// An earlier life's last deletions may still be on their way, and must meet nothing that this one
// needs. And the place may have the only copy of later writes, unless an operator has given them
// up.
Task<Status> CheckMayInherit(Archive& place, const pb::Found& found, const Markers& markers,
                             bool is_standby) {
  const Pulse last = markers.pulses.back();
  const auto ended = std::ranges::find_if(found.undone(), [&](const pb::Found::Undone& undone) {
    return undone.has_life() && undone.life() == last.life;
  });
  if (ended == found.undone().end() || EraOf(last.position) >= found.era() ||
      !(is_standby || ended->taken_over())) {
    co_return Taken(is_standby ? "the standby of another life of this cluster"
                               : "the archive of another life of this cluster");
  }
  if (ended->taken_over()) {
    const Status quiet = co_await WatchForLife(place, found.cluster_id(), markers);
    if (quiet.code() != Code::kOutdated && quiet.code() != Code::kAlreadyExists) co_return quiet;
    co_return Error(Code::kAlreadyExists, "the first site still runs on it; stop its nodes");
  }
  const Result<RecoveryPoints> points = co_await RecoveryPoints::List(place);
  if (!points.ok()) co_return points.code() == Code::kNotFound ? Status() : points.status();
  UPWELL_CO_LET(point, co_await ReadRecoveryPoint(place, points->newest()));
  if (point.version <= Version{ended->after()}) co_return Status();
  co_return Taken("a standby with a later moment than this cluster was recovered from");
}

Task<Status> CheckMayClaim(Archive& place, const pb::Found& found, const Markers& markers) {
  if (markers.owner.code() == Code::kPermissionDenied) co_return Taken("another cluster's");
  if (markers.pulses.empty()) {
    const Result<RecoveryPoints> points = co_await RecoveryPoints::List(place);
    if (points.code() != Code::kNotFound) UPWELL_CO_TRY(points);
    co_return points.ok() || markers.owner.ok() ? Taken("a backup, or an archive") : Status();
  }
  UPWELL_CO_LET(feeder, co_await FindFeeder(place, found.cluster_id(), markers));
  const bool is_standby = feeder == markers.pulses.back().life;
  if (markers.pulses.back().life != found.life())
    co_return co_await CheckMayInherit(place, found, markers, is_standby);
  co_return is_standby ? Status() : Taken("this cluster's own archive, or a copy of it");
}

}  // namespace

// The label comes first, so that the pulse never passes for a recovery's. Like a recovery, it then
// backs off if anyone else has stored a pulse meanwhile.
Task<Status> ClaimStandby(Archive& place, pb::Found found) {
  const std::uint64_t id = found.cluster_id();
  UPWELL_CO_LET(before, co_await ReadMarkers(place, id));
  UPWELL_CO_TRY(co_await CheckMayClaim(place, found, before));
  const Pulse first = FirstPulseOf(found);
  if (!before.Has(first)) {
    UPWELL_CO_TRY(co_await place.Put(StandbyLabel(id, found.life()), {}));
    UPWELL_CO_TRY(co_await place.Put(PulseName(id, first), {}));
    before.pulses.push_back(first);
    UPWELL_CO_LET(after, co_await ReadMarkers(place, id));
    if (after.pulses != before.pulses || !after.owner.ok()) {
      UPWELL_CO_TRY(co_await place.Remove(PulseName(id, first)));
      co_return Taken(after.Has(first) ? "in use" : "a place that does not list what it stores");
    }
  }
  co_return co_await place.Put(MarkerName(id), {});
}

Task<Status> CheckStandby(Archive& place, pb::Found found) {
  UPWELL_CO_LET(markers, co_await ReadMarkers(place, found.cluster_id()));
  if (markers.Outlive(found) && !Sabotaged("ignore-take-over")) {
    co_return Error(
        Code::kPermissionDenied,
        "another site has taken over from it, and lacks all that is written here since; "
        "stop this cluster, or name another standby");
  }
  const auto has_run = [&](Pulse pulse) { return pulse.life == found.life() && !pulse.IsFirst(); };
  if (markers.owner.ok() && markers.Has(FirstPulseOf(found)) &&
      std::ranges::none_of(markers.pulses, has_run)) {
    co_return Status();
  }
  co_return Error(Code::kNotFound,
                  "it is not marked as this cluster's standby; is it mounted? If it was emptied, "
                  "run `upwell standby PLACE` again");
}

// A take-over that failed has left a first pulse with no label.
Task<Result<std::optional<std::uint64_t>>> FindFeeder(Archive& place, std::uint64_t cluster_id,
                                                      Markers markers) {
  const std::optional<std::uint64_t> none;
  if (markers.pulses.empty() || !markers.pulses.back().IsFirst()) co_return none;
  UPWELL_CO_LET(labels, co_await place.List(std::string(kStandbyFolder)));
  for (; !markers.pulses.empty() && markers.pulses.back().IsFirst(); markers.pulses.pop_back()) {
    const std::uint64_t life = markers.pulses.back().life;
    if (std::ranges::count(labels, StandbyLabel(cluster_id, life), &ObjectEntry::name) > 0)
      co_return std::optional(life);
  }
  co_return none;
}

}  // namespace upwell
