#include "recovery/recovery.h"

#include <fmt/ranges.h>

#include "base/scope.h"
#include "base/units.h"
#include "log/datasets/relabelling.h"
#include "log/state/breadth.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "node/archive/recovery_points.h"
#include "node/replica/notary.h"
#include "recovery/attached_arrays.h"
#include "tiers/archive/archive_index.h"
#include "tiers/archive/moved_images.h"
#include "tiers/archive/pack_reader.h"
#include "tiers/archive/parity_reader.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

constexpr std::int64_t kIndexCacheBytes = 16 * kMiB;
constexpr std::size_t kShardsInFlight = 16;
// Long enough for a running cluster to replace its committer and go on with its pulses.
constexpr Duration kWatchTime = 3 * kPulsePeriod + 1s;
static_assert(kWatchTime >= kPanelFadesAfter, "no note reaches the notaries of the life before");
// A stopped cluster's last requests may still be on their way to the archive. So a change within
// this time only starts the recovery afresh.
constexpr Duration kStragglerTime = 2 * kPulsePeriod;
constexpr std::uint64_t kFirstArrayIds = std::uint64_t{1} << 40;
constexpr std::size_t kMaxNamedDamage = 20;

// An older point would be no better: it needs the same objects, or ones that were collected. What
// parity or a twin can give is not missing, and the nodes store it again.
Task<Status> NoteMissingObjects(Runtime& runtime, Archive& archive, const LogState& point,
                                std::vector<std::string>& damage) {
  Counters counters;
  ArchiveIndex index(runtime, archive, kIndexCacheBytes, counters);
  ParityReader parity(runtime, archive);
  Semaphore rebuilding(1);
  co_return co_await ForEach(
      point.shards.size(), kShardsInFlight, [&](std::size_t i) -> Task<Status> {
        const ShardEntry& shard = point.shards[i];
        const auto missing = co_await index.MissingWithoutTwins(
            {static_cast<ShardId>(i), shard.revision, shard.root});
        if (missing.code() == Code::kDataLoss) {
          damage.push_back(
              fmt::format("Reads in shard {} may fail: {}", i, missing.status().message()));
          co_return Status();
        }
        UPWELL_CO_TRY(missing);
        for (const std::string& object : *missing) {
          const Semaphore::Permit turn = co_await rebuilding.Acquire();
          const Status rebuilt = (co_await parity.RebuildPack(object)).status();
          if (rebuilt.ok()) continue;
          if (!IsLoss(rebuilt.code())) co_return rebuilt;
          damage.push_back(fmt::format(
              "The archive lacks {}, or part of it; any chunks in it cannot be read", object));
        }
        co_return Status();
      });
}

// An operator ends a hold by deleting it, so one lost object must not look like that.
Task<Status> PutHold(Archive& archive, ShardId shard, Revisions hold) {
  return PutCopies(archive, {HoldName(shard, hold), HoldName(shard, hold) + ".copy"}, {});
}

// What was archived after the point is all that is left of those writes, though no root names it.
// A revision that only moved images of the point is not held, or they could never be freed.
Task<Status> HoldLaterObjectsOf(PageStore& pages, ShardRoot root, Version through, Version stop) {
  Result<std::set<Version>> moves = co_await FollowedRevisions(pages, root);
  if (moves.code() == Code::kDataLoss) moves = std::set<Version>();
  UPWELL_CO_TRY(moves);
  Revisions hold{root.revision, stop};
  if (!moves->empty()) {
    UPWELL_CO_LET(packs, co_await ListPacks(pages, root.shard, hold));
    const auto is_undone = [through](const ImageName& image) { return image.version > through; };
    for (const ListedPack& pack : packs) {
      if (std::ranges::any_of(pack.images, is_undone)) moves->erase(pack.id().revision);
    }
    for (const Version move : *moves) {
      const Revisions before{std::exchange(hold.first, Version{Raw(move) + 1}), move};
      if (std::ranges::any_of(packs,
                              [&](const ListedPack& pack) { return before.Covers(pack.id()); }))
        UPWELL_CO_TRY(co_await PutHold(pages.archive(), root.shard, before));
    }
  }
  co_return co_await PutHold(pages.archive(), root.shard, hold);
}

Task<Status> HoldLaterObjects(Runtime& runtime, Archive& archive, const LogState& point,
                              std::uint32_t new_era) {
  Counters counters;
  PageStore pages(runtime, archive, /*cache_bytes=*/0, counters);
  co_return co_await ForEach(point.shards.size(), kShardsInFlight, [&](std::size_t i) {
    const ShardEntry& shard = point.shards[i];
    return HoldLaterObjectsOf(pages, {static_cast<ShardId>(i), shard.revision, shard.root},
                              point.version, FirstVersionOfEra(new_era));
  });
}

// The lost log may have changed any array, so whatever was opened or planned must look again.
void RestartAllArrays(LogState& state) {
  if (state.level < Level::kRelease04) return;
  Catalog catalog = *state.catalog;
  for (const auto& [id, array] : state.catalog->arrays) {
    if (array->original != ArrayId{}) continue;
    auto entry = std::make_shared<ArrayEntry>(*array);
    entry->steps.restarts =
        std::max(array->steps.restarts + 1, FirstRestartsOfEra(state.found.era()));
    entry->shape_version = state.version;
    catalog.Put(std::move(entry));
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

Status NotEmpty() {
  return {Code::kAlreadyExists,
          "etcd holds a log already. If it is this cluster's and sound, just start the nodes. "
          "Otherwise stop them, start etcd on new, empty directories, and recover again"};
}

Status StillInUse() {
  return {Code::kAlreadyExists,
          "a cluster is running on this archive. To recover it, stop all its nodes first. To try a "
          "restore beside it, run `upwell up --dir NEW --from BACKUP`"};
}

// What it means that the archive has changed. Another recovery's pulse is no straggler.
Status JudgeChange(const Markers& before, const Markers& after) {
  const auto is_of_new_life = [&](Pulse pulse) {
    return std::ranges::count(before.pulses, pulse.life, &Pulse::life) == 0;
  };
  if (std::ranges::any_of(after.pulses, is_of_new_life)) return StillInUse();
  return {Code::kOutdated, "the archive has changed"};
}

// A backup has no pulses, so nobody need wait for one.
Task<Status> WatchForLife(Archive& archive, std::uint64_t cluster_id, const Markers& first) {
  for (const MonotonicTime end = Now() + kWatchTime; !first.pulses.empty() && Now() < end;) {
    co_await Sleep(kPulsePeriod / 4);
    UPWELL_CO_LET(later, co_await ReadMarkers(archive, cluster_id));
    UPWELL_CO_TRY(later.owner);
    if (!std::ranges::includes(first.pulses, later.pulses)) co_return JudgeChange(first, later);
  }
  co_return Status();
}

// Earlier lives stop once they see the new life's pulse. If one of them, or another recovery, did
// anything before that, the point may be out of date, and this one backs off.
Task<Status> Fence(Archive& archive, const pb::Found& found, Markers before, Version newest_point) {
  const Pulse first{FirstVersionOfEra(found.era()), found.life()};
  UPWELL_CO_TRY(co_await archive.Put(PulseName(found.cluster_id(), first), {}));
  before.pulses.push_back(first);
  UPWELL_CO_LET(after, co_await ReadMarkers(archive, found.cluster_id()));
  UPWELL_CO_LET(points, co_await RecoveryPoints::List(archive));
  if (after.pulses == before.pulses && points.newest() == newest_point) co_return Status();
  UPWELL_CO_TRY(co_await archive.Remove(PulseName(found.cluster_id(), first)));
  co_return JudgeChange(before, after);
}

// Fails with kOutdated if the life before has changed the archive meanwhile.
Task<Result<Recovery>> TryRecovery(Runtime& runtime, LogStore& log, Archive& store,
                                   IfDamaged if_damaged, RecoveredNodes nodes) {
  UPWELL_CO_TRY(co_await CheckLogIsEmpty(log));
  UPWELL_CO_LET(pinned, co_await store.Pin());
  Archive& archive = *pinned.archive;

  UPWELL_CO_LET(points, co_await RecoveryPoints::List(archive));
  UPWELL_CO_LET(found, co_await points.NewestSound(points.newest_era()));
  if (!found.state) {
    co_return Error(Code::kDataLoss,
                    "every recovery point in the archive is damaged; restore {} from a backup",
                    found.damaged.front());
  }
  const LogState& point = *found.state;
  UPWELL_CO_LET(markers, co_await ReadMarkers(archive, point.found.cluster_id()));
  UPWELL_CO_TRY(markers.owner);
  UPWELL_CO_TRY(co_await WatchForLife(archive, point.found.cluster_id(), markers));

  const Version last_pulse = markers.pulses.empty() ? Version{} : markers.pulses.back().position;
  Recovery recovery{.era = EraOf(std::max(points.newest(), last_pulse)) + 1,
                    .point = found.name,
                    .version = point.version,
                    .array_count = point.catalog->CountVisibleArrays(),
                    .suspended_user_count = point.users.by_name().size()};
  for (const std::string& name : found.damaged) {
    recovery.damage.push_back(fmt::format("The newer recovery point {} is damaged", name));
  }
  UPWELL_CO_TRY(co_await NoteMissing(runtime, archive, point, recovery.damage));
  recovery.attached = ListAttached(*point.catalog);
  UPWELL_CO_TRY(JudgeDamage(recovery.damage, if_damaged));

  // The archive learns of the era first, so that no later recovery can begin the same one.
  LogState seed = BeginEra(point, recovery.era, runtime.Random() | 1U, nodes);
  // No cluster has run here, so this is a backup's copy.
  if (std::ranges::all_of(markers.pulses, &Pulse::IsFirst))
    seed.found.set_restored_era(recovery.era);
  UPWELL_CO_TRY(co_await Fence(archive, seed.found, markers, points.newest()));
  UPWELL_CO_TRY(co_await HoldLaterObjects(runtime, archive, point, recovery.era));
  UPWELL_CO_TRY(
      co_await PutCopies(archive, RecoveryPointCopies(seed.version), EncodeRecoveryPoint(seed)));
  UPWELL_CO_TRY(co_await log.Trim({seed.last_batch, Encode(seed).SerializeAsString()}));
  UPWELL_CO_LET(new_end, co_await log.Barrier());
  if (new_end < seed.last_batch) co_return NotEmpty();
  co_return recovery;
}

}  // namespace

Task<Status> NoteMissing(Runtime& runtime, Archive& archive, const LogState& point,
                         std::vector<std::string>& damage) {
  UPWELL_CO_TRY(co_await NoteMissingObjects(runtime, archive, point, damage));
  co_return co_await NoteMissingManifests(runtime, archive, *point.catalog, damage);
}

// Versions, batches and array ids jump past all that the lost log can have given out. So nothing
// that a disk, a client or a stray node remembers can pass for something new.
LogState BeginEra(LogState state, std::uint32_t era, std::uint64_t life, RecoveredNodes nodes) {
  const Version start = FirstVersionOfEra(era);
  pb::Found::Undone& undone = *state.found.add_undone();
  undone.set_life(state.found.life());
  undone.set_era(state.found.era());
  state.found.set_era(era);
  state.found.set_life(life);
  undone.set_after(Raw(state.version));
  undone.set_before(Raw(start));
  // The point may predate the shards' first homes, and some founders may be gone since.
  state.found.set_founders(std::min(state.found.founders(), 2U));
  state.version = state.horizon = state.map_version = state.recoverable = state.pulse = start;
  state.last_batch = Raw(start);
  state.next_array = Raw(start) + life % kFirstArrayIds;  // Two lives may share an era.
  state.committer = {};
  state.members.clear();
  state.panel.Clear();
  state.decided.clear();
  state.equal_pulses.clear();
  state.closed = false;
  // Any of them may have been revoked since, and a copy of the archive cannot tell which.
  state.users.SuspendAll();
  if (nodes == RecoveredNodes::kNew) state.nodes.clear();
  for (auto& [id, node] : state.nodes) node.member = {};
  for (ShardEntry& shard : state.shards) {
    shard.write_set.clear();
    if (nodes == RecoveredNodes::kNew) shard.home_owner = shard.home_second = shard.home_third = {};
    shard.revision = shard.archived_through = start;
  }
  RestartAllArrays(state);
  NoteUndoneLabels(state);
  return state;
}

Task<Status> CheckLogIsEmpty(LogStore& log) {
  UPWELL_CO_LET(end, co_await log.Barrier());
  co_return end == 0 ? Status() : NotEmpty();
}

Task<Result<bool>> IsInUse(Archive& archive, std::uint64_t cluster_id) {
  UPWELL_CO_LET(markers, co_await ReadMarkers(archive, cluster_id));
  const Status status = co_await WatchForLife(archive, cluster_id, markers);
  if (status.code() == Code::kOutdated || status.code() == Code::kAlreadyExists) co_return true;
  UPWELL_CO_TRY(status);
  co_return false;
}

Status JudgeDamage(std::span<const std::string> damage, IfDamaged if_damaged) {
  if (damage.empty() || if_damaged == IfDamaged::kGoOn) return {};
  return Error(Code::kDataLoss,
               "the archive is not whole, in {} place(s). Restore what is missing, or add "
               "--allow-missing to go on without it:\n  {}",
               damage.size(),
               fmt::join(damage.first(std::min(damage.size(), kMaxNamedDamage)), "\n  "));
}

Task<Result<Recovery>> RecoverLog(Runtime& runtime, LogStore& log, Archive& store,
                                  IfDamaged if_damaged, RecoveredNodes nodes) {
  for (const MonotonicTime calm = Now() + kStragglerTime;;) {
    const bool last = Now() >= calm;
    Result<Recovery> recovery = co_await TryRecovery(runtime, log, store, if_damaged, nodes);
    if (recovery.code() != Code::kOutdated) co_return recovery;
    if (last) co_return StillInUse();
  }
}

std::string ToString(const Recovery& recovery) {
  std::string text = fmt::format(
      "Recovered {} array(s) as of version {}, from {}. Era {} begins.\n"
      "Later writes, and later changes to arrays, attributes and snapshots, are not restored.\n",
      recovery.array_count, Raw(recovery.version), recovery.point, recovery.era);
  if (recovery.suspended_user_count > 0) {
    text += fmt::format(
        "{} user(s) are suspended, since they may have been revoked later. See `upwell user ls`, "
        "and run `upwell user resume NAME` for each that should still have access.\n",
        recovery.suspended_user_count);
  }
  text += DescribeAttached("The archive does not hold", recovery.attached);
  for (const std::string& line : recovery.damage) text += line + ".\n";
  return text;
}

}  // namespace upwell
