#include "recovery/take_over.h"

#include <absl/time/time.h>

#include "base/sabotage.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "node/archive/standby_marks.h"
#include "recovery/attached_arrays.h"
#include "recovery/backup.h"
#include "recovery/later_shards.h"

namespace upwell {
namespace {

constexpr std::size_t kHoldsAtOnce = 64;

// Gives its markers. Nothing is changed yet, so a refusal leaves the standby at work.
Task<Result<Markers>> CheckMayTakeOver(Archive& archive, const pb::Found& found,
                                       IfDamaged if_damaged) {
  UPWELL_CO_LET(markers, co_await ReadMarkers(archive, found.cluster_id()));
  UPWELL_CO_TRY(markers.owner);
  UPWELL_CO_LET(feeder, co_await FindFeeder(archive, found.cluster_id(), markers));
  if (!feeder) {
    co_return Error(Code::kInvalidArgument,
                    "the archive's place is no standby, or a cluster has run on it since; check "
                    "`archive`, or leave out --take-over");
  }
  const bool has_failed_before = *feeder != markers.pulses.back().life;
  if (has_failed_before) {
    const Status quiet = co_await WatchForLife(archive, found.cluster_id(), markers);
    UPWELL_CO_TRY(quiet.code() == Code::kOutdated ? StillInUse() : quiet);
  } else if (*feeder != found.life() && if_damaged == IfDamaged::kFail) {
    co_return Error(Code::kDataLoss,
                    "the standby has no moment of the cluster that last fed it, only one from "
                    "before that cluster's take-over or recovery. Add --allow-missing to go back "
                    "to that");
  }
  co_return markers;
}

// The pulse stays even if this fails, unless another has claimed the place meanwhile.
Task<Status> FenceFeeder(Archive& archive, std::uint64_t cluster_id, Markers before, Pulse first) {
  UPWELL_CO_TRY(co_await archive.Put(PulseName(cluster_id, first), {}));
  before.pulses.push_back(first);
  UPWELL_CO_LET(after, co_await ReadMarkers(archive, cluster_id));
  if (after.pulses == before.pulses) co_return Status();
  UPWELL_CO_TRY(co_await archive.Remove(PulseName(cluster_id, first)));
  co_return StillInUse();
}

}  // namespace

Task<Result<TakeOver>> TakeStandbyOver(Runtime& runtime, LogStore& log, Archive& store,
                                       IfDamaged if_damaged) {
  UPWELL_CO_TRY(co_await CheckLogIsEmpty(log));
  UPWELL_CO_LET(pinned, co_await store.Pin());
  Archive& archive = *pinned.archive;
  Result<LogState> point = co_await ReadBackup(archive);
  if (point.code() == Code::kNotFound)
    co_return Error(Code::kNotFound, "the standby has no whole moment yet; is it mounted?");
  UPWELL_CO_TRY(point);
  UPWELL_CO_LET(markers, co_await CheckMayTakeOver(archive, point->found, if_damaged));

  const std::uint32_t era = EraOf(std::max(point->version, markers.pulses.back().position)) + 1;
  const Pulse first{FirstVersionOfEra(era), runtime.Random() | 1U};
  UPWELL_CO_TRY(co_await FenceFeeder(archive, point->found.cluster_id(), markers, first));
  // Until the fence, the first site may have stored later points, and begun to delete by them.
  if (!Sabotaged("choose-point-before-fence")) point = co_await ReadBackup(archive);
  UPWELL_CO_TRY(point);

  LogState seed = BeginEra(*point, era, first.life, RecoveredNodes::kNew);
  seed.found.set_restored_era(era);
  seed.found.mutable_undone()->rbegin()->set_taken_over(true);
  seed.users = point->users;
  // As after any recovery, what came after the point is all that is left of those writes.
  UPWELL_CO_LET(shards, co_await ListArchivedShards(archive, *point));
  UPWELL_CO_TRY(co_await ForEach(shards.size(), kHoldsAtOnce, [&](std::size_t i) {
    const Revisions later{point->shard(shards[i]).revision, first.position};
    return archive.Put(HoldName(shards[i], later), {});
  }));
  UPWELL_CO_TRY(co_await SeedEra(log, archive, seed));
  const std::int64_t moment_us = point->history.clock.now().date_us();
  co_return TakeOver{.recovery = {.era = era,
                                  .point = {},
                                  .version = point->version,
                                  .array_count = point->catalog->CountVisibleArrays(),
                                  .damage = {},
                                  .attached = ListAttached(*point->catalog)},
                     .moment_unix_us = moment_us,
                     .age = std::max<Duration>(runtime.UnixTime() - 1us * moment_us, 0s),
                     .user_count = point->users.by_name().size()};
}

std::string ToString(const TakeOver& take_over) {
  const Recovery& recovery = take_over.recovery;
  std::string text = fmt::format(
      "Took over {} array(s) as of version {}, the moment of {}, which is {} s old. Era {} "
      "begins.\nLater writes and changes are not here. The first site is cut off from this "
      "archive, "
      "but may still serve; stop it.\n",
      recovery.array_count, Raw(recovery.version),
      absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMicros(take_over.moment_unix_us),
                       absl::UTCTimeZone()),
      take_over.age / 1s, recovery.era);
  if (take_over.user_count > 0) {
    text += fmt::format(
        "{} user(s) have the access that they had then. Revoke again any who were revoked since.\n",
        take_over.user_count);
  }
  return text + DescribeAttached("The standby does not hold", recovery.attached);
}

}  // namespace upwell
