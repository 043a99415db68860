#include "recovery/backup.h"

#include <set>

#include "log/state/missed_pieces.h"
#include "node/archive/archive_names.h"
#include "node/archive/kept_roots.h"
#include "node/archive/markers.h"
#include "node/archive/recovery_points.h"
#include "recovery/attached_arrays.h"
#include "recovery/backup_lock.h"
#include "recovery/cluster_archive.h"
#include "recovery/moments.h"
#include "recovery/shard_copier.h"
#include "recovery/whole_images.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsAtOnce = 8;
constexpr int kMaxRounds = 4;

using Spare = std::function<Task<>(Version)>;  // As `ClusterArchive::Spare`.

struct Point {
  Version taken_at{};
  LogState state;
};

// A point that seems damaged may just have been replaced, as often as checkpoints come.
Task<Result<Point>> NewestPoint(Archive& archive) {
  for (Version suspect{};;) {
    const Result<RecoveryPoints> points = co_await RecoveryPoints::List(archive);
    if (points.code() == Code::kNotFound) {
      co_return Error(Code::kNotFound, "the cluster has archived nothing yet");
    }
    UPWELL_CO_TRY(points);
    UPWELL_CO_LET(found, co_await points->NewestSound(points->newest_era()));
    if (found.state && found.damaged.empty()) co_return Point{points->newest(), *found.state};
    if (std::exchange(suspect, points->newest()) == points->newest()) break;
  }
  co_return Error(Code::kDataLoss,
                  "the cluster's recovery point is damaged; the next write and flush replace it");
}

std::string LabelOf(const pb::Found& found) {
  return fmt::format("{}{:016x}-{:016x}", kBackupFolder, found.cluster_id(), found.life());
}

// Only a backup has stamps, and its point says whose it is.
Task<Result<bool>> HasLostItsLabel(Archive& destination, std::span<const ObjectEntry> entries,
                                   const pb::Found& found) {
  const auto is_stamp = [](const ObjectEntry& entry) {
    return entry.name.starts_with(kStampPrefix);
  };
  if (std::ranges::none_of(entries, is_stamp)) co_return false;
  const Result<Point> point = co_await NewestPoint(destination);
  if (point.code() == Code::kNotFound || point.code() == Code::kDataLoss) co_return false;
  UPWELL_CO_TRY(point);
  co_return LabelOf(point->state.found) == LabelOf(found);
}

// A backup deletes what its predecessor no longer needs, which would ruin any other archive. Gives
// whether the destination lacks its marker or its label.
Task<Result<bool>> CheckDestination(Archive& destination, const pb::Found& found) {
  UPWELL_CO_LET(markers, co_await ReadMarkers(destination, found.cluster_id()));
  const Result<RecoveryPoints> points = co_await RecoveryPoints::List(destination);
  if (points.code() != Code::kNotFound) UPWELL_CO_TRY(points);
  UPWELL_CO_LET(labels, co_await destination.List(std::string(kBackupFolder)));
  const bool labelled = std::ranges::count(labels, LabelOf(found), &ObjectEntry::name) > 0;
  const bool unmarked = markers.owner.code() == Code::kNotFound;
  if (markers.pulses.empty() &&
      (labelled ? unmarked || markers.owner.ok() : unmarked && !points.ok())) {
    co_return unmarked;
  }
  if (markers.pulses.empty() && markers.owner.ok()) {
    UPWELL_CO_LET(is_ours, co_await HasLostItsLabel(destination, labels, found));
    if (is_ours) co_return true;
  }
  co_return Error(Code::kAlreadyExists,
                  "the destination is a cluster's archive, or a backup of another cluster or from "
                  "before a recovery; choose a new one");
}

Task<Status> ClaimDestination(Archive& destination, const pb::Found& found) {
  const Result<bool> unclaimed = co_await CheckDestination(destination, found);
  if (!unclaimed.ok() || !*unclaimed) co_return unclaimed.status();
  UPWELL_CO_TRY(co_await destination.Put(LabelOf(found), {}));
  co_return co_await destination.Put(MarkerName(found.cluster_id()), {});
}

// A cluster whose directories were put back keeps its id and its life, and uses versions again.
Task<Status> CheckIsNotBehind(Archive& destination, const Point& point) {
  const Result<RecoveryPoints> stored = co_await RecoveryPoints::List(destination);
  if (!stored.ok()) co_return stored.code() == Code::kNotFound ? Status() : stored.status();
  if (stored->newest() < point.taken_at) co_return Status();
  if (stored->newest() == point.taken_at) {
    const Result<LogState> state = co_await ReadRecoveryPoint(destination, point.taken_at);
    if (!state.ok()) co_return state.code() == Code::kDataLoss ? Status() : state.status();
    if (state->last_checksum == point.state.last_checksum) co_return Status();
  }
  co_return Error(Code::kAlreadyExists,
                  "the destination has a later moment than the one to be copied, as after a "
                  "cluster was put back to an earlier state; choose a new one");
}

// Nothing is deleted that a later point could need, so a backup that pauses here cannot harm one
// that breaks its lock. Unless it `frees`, it only gives parity to the packs that lack it. Fails
// with kDataLoss if a kept point is bad: someone may yet mend that, so all stays until it expires.
Task<Status> Prune(Archive& destination, const LogState& newest, const std::vector<Version>& kept,
                   bool frees,
                   std::function<Task<Status>(ShardRoot, std::vector<ShardRoot>)> prune_shard) {
  std::vector<std::vector<ShardRoot>> earlier(newest.shards.size());
  std::vector<LogState> points{newest};
  for (const Version taken_at : kept) {
    UPWELL_CO_LET(state, co_await ReadRecoveryPoint(destination, taken_at));
    for (const ShardRoot& root : RootsToKeep(state)) earlier[Raw(root.shard)].push_back(root);
    points.push_back(std::move(state));
  }
  if (frees) UPWELL_CO_TRY(co_await PruneManifests(destination, points));
  std::vector<ShardRoot> roots = RootsToKeep(newest);
  co_return co_await ForEach(roots.size(), kShardsAtOnce, [&](std::size_t i) {
    if (!frees) roots[i].holds.push_back({Version{}, kLatest});
    return prune_shard(roots[i], earlier[i]);
  });
}

// The new point goes in last, and only then may a moment expire.
Task<Status> Publish(Runtime& runtime, Archive& destination, const Point& point,
                     std::int64_t made_unix_s, ShardCopier& copier, BackupLock& lock,
                     const BackupOptions& options, Backup& backup) {
  UPWELL_CO_TRY(co_await CheckDestination(destination, point.state.found));
  // The last backup may have ended before its stamp, or been made by a release that had none.
  const auto earlier = co_await ListMoments(runtime, destination);
  if (earlier.code() != Code::kNotFound && earlier.code() != Code::kDataLoss)
    UPWELL_CO_TRY(earlier);
  if (earlier.ok() && earlier->front().taken_at < point.taken_at)
    UPWELL_CO_TRY(co_await StampMoment(destination, earlier->front()));
  UPWELL_CO_TRY(co_await PutCopies(destination, RecoveryPointCopies(point.taken_at),
                                   EncodeRecoveryPoint(point.state)));
  UPWELL_CO_TRY(co_await lock.Check());
  if (made_unix_s != 0) {
    const BackupMoment moment{point.taken_at, point.state.version, made_unix_s};
    UPWELL_CO_TRY(co_await StampMoment(destination, moment));
  }
  UPWELL_CO_LET(kept, co_await ExpireMoments(runtime, destination, point.taken_at, options.keep));
  backup.moment_count = static_cast<std::size_t>(kept.moment_count) + 1;
  // With fewer moments in sight than it may keep, all that shows another may be out of sight.
  const Status pruned = co_await Prune(destination, point.state, kept.taken_at, kept.has_expired,
                                       std::bind_front(&ShardCopier::Prune, &copier));
  // An earlier moment that cannot be read, as in cold storage, may need any object.
  if (pruned.code() != Code::kIoError && pruned.code() != Code::kDataLoss) co_return pruned;
  backup.why_unfreed = pruned.message();
  co_return Status();
}

// For a destination that is full. Only moments beyond `keep` go, as if the new one never came.
Task<Status> MakeRoom(Runtime& runtime, Archive& destination, const Point& point,
                      ShardCopier& copier, BackupLock& lock, int keep) {
  UPWELL_CO_TRY(co_await CheckDestination(destination, point.state.found));
  UPWELL_CO_TRY(co_await lock.Check());
  const Version after{Raw(point.taken_at) + 1};
  UPWELL_CO_LET(
      kept, co_await ExpireMoments(runtime, destination, after, std::min(keep, INT_MAX - 1) + 1));
  const Status pruned = co_await Prune(destination, point.state, kept.taken_at, /*frees=*/true,
                                       std::bind_front(&ShardCopier::MakeRoomFor, &copier));
  co_return pruned.code() == Code::kDataLoss ? Status() : pruned;
}

Task<Result<Backup>> CopyPoint(const LogState& point, ShardCopier& copier,
                               const BackupOptions& options) {
  Backup backup{.version = point.version, .array_count = point.catalog->CountVisibleArrays()};
  const std::vector<ShardRoot> roots = RootsToKeep(point);
  std::int64_t done = 0;
  UPWELL_CO_TRY(
      co_await ForEach(point.shards.size(), kShardsAtOnce, [&](std::size_t i) -> Task<Status> {
        UPWELL_CO_TRY(co_await copier.Copy(roots[i], backup));
        if (options.on_progress) options.on_progress(++done, std::ssize(point.shards));
        co_return Status();
      }));
  backup.copied_bytes = copier.copied_bytes();
  backup.attached = ListAttached(*point.catalog);
  const MissedPieces missed(*point.catalog);
  for (const auto& [key, piece] : point.lost) {
    if (missed.IsOnlyInHistory(*piece))
      backup.with_holes_in_history.insert(point.catalog->FindReadable(key.chunk)->spec.name);
  }
  co_return backup;
}

// The cluster mends such holes from its disks, which a backup must be able to do without.
Status CheckNoWriteIsAwaited(const LogState& point) {
  const MissedPieces missed(*point.catalog);
  for (const auto& [key, piece] : point.lost) {
    const auto array = point.catalog->FindReadable(key.chunk);
    if (!missed.Awaits(*piece) || array == nullptr) continue;
    return Error(Code::kUnavailable,
                 "the archive lacks a write to '{}' that is only on nodes that were down; start "
                 "them and flush, or add --allow-missing to go on without it",
                 array->spec.name);
  }
  return {};
}

// It may go over to a newer point.
Task<Result<Backup>> CopyAndPublish(Runtime& runtime, Archive& source, const Spare& spare,
                                    Archive& destination, BackupLock& lock, Point& point,
                                    const BackupOptions& options) {
  ShardCopier copier(runtime, source, destination, options);
  std::set<std::string> earlier_damage;
  for (int round = 0; round < kMaxRounds; ++round) {
    const std::int64_t made_unix_s = options.read_unix_s ? options.read_unix_s() : 0;
    UPWELL_CO_TRY(co_await CheckIsNotBehind(destination, point));
    co_await spare(point.taken_at);
    Result<Backup> backup = co_await CopyPoint(point.state, copier, options);
    UPWELL_CO_TRY(backup);
    UPWELL_CO_TRY(co_await CopyManifests(runtime, source, destination, *point.state.catalog,
                                         options, *backup));
    UPWELL_CO_TRY(co_await NoteLostCells(runtime, destination, point.state, backup->damage));
    UPWELL_CO_TRY(co_await lock.Check());
    // A node that restarted may have collected an object. A newer point then does without it, so
    // only what that lacks too is damage.
    const auto is_new = [&](const std::string& line) { return !earlier_damage.contains(line); };
    if (std::ranges::any_of(backup->damage, is_new)) {
      earlier_damage.insert(backup->damage.begin(), backup->damage.end());
      co_await spare(kLatest);
      Result<Point> newer = co_await NewestPoint(source);
      UPWELL_CO_TRY(newer);
      if (newer->taken_at != point.taken_at) {
        point = *std::move(newer);
        continue;
      }
    }
    UPWELL_CO_TRY(JudgeDamage(backup->damage, options.if_damaged));
    if (const Status whole = CheckNoWriteIsAwaited(point.state); !whole.ok()) {
      if (options.if_damaged != IfDamaged::kGoOn) co_return whole;
      backup->damage.emplace_back("Some writes were only on nodes that were down");
    }
    UPWELL_CO_TRY(
        co_await Publish(runtime, destination, point, made_unix_s, copier, lock, options, *backup));
    co_return backup;
  }
  co_return Error(Code::kUnavailable,
                  "nodes kept deleting what the backup was copying, as they do when they restart; "
                  "run it again");
}

// A collection that began before the nodes were asked to spare works from a point no newer than
// the one that is read afterwards, so it deletes nothing that this one needs.
Task<Result<Backup>> CopyNewest(Runtime& runtime, Archive& source, const Spare& spare,
                                Archive& store, BackupLock& lock, const BackupOptions& options) {
  co_await spare(kLatest);
  Result<Point> point = co_await NewestPoint(source);
  UPWELL_CO_TRY(point);
  UPWELL_CO_TRY(co_await CheckDestination(store, point->state.found));
  UPWELL_CO_TRY(co_await lock.Acquire(options.on_wait));
  UPWELL_CO_TRY(co_await ClaimDestination(store, point->state.found));
  UPWELL_CO_LET(pinned, co_await store.Pin());
  // Another backup may have ended meanwhile, and pruned what only this point needs.
  if (const auto stored = co_await RecoveryPoints::List(store);
      stored.ok() && stored->newest() > point->taken_at) {
    point = co_await NewestPoint(source);
    UPWELL_CO_TRY(point);
  }
  Archive& destination = *pinned.archive;
  Result<Backup> backup =
      co_await CopyAndPublish(runtime, source, spare, destination, lock, *point, options);
  if (backup.code() != Code::kNoSpace) co_return backup;
  ShardCopier copier(runtime, source, destination, options);
  Status made = co_await MakeRoom(runtime, destination, *point, copier, lock, options.keep);
  if (made.code() != Code::kNoSpace) UPWELL_CO_TRY(made);
  backup = co_await CopyAndPublish(runtime, source, spare, destination, lock, *point, options);
  if (backup.code() != Code::kNoSpace) co_return backup;
  co_return Error(Code::kNoSpace, "{}; add room to the destination{}", backup.status().message(),
                  options.keep > 1 ? ", or delete its older moments with a smaller --keep" : "");
}

Task<Result<Backup>> CopyUnderLock(Runtime& runtime, Archive& source, Spare spare,
                                   Archive& destination, const BackupOptions& options) {
  BackupLock lock(runtime, destination);
  Result<Backup> backup = co_await CopyNewest(runtime, source, spare, destination, lock, options);
  co_await lock.Release();
  co_return backup;
}

}  // namespace

Task<Result<Backup>> BackUp(Client& client, Archive& destination, BackupOptions options) {
  ClusterArchive source(client);
  Result<Backup> backup = co_await CopyUnderLock(client.runtime(), source,
                                                 std::bind_front(&ClusterArchive::Spare, &source),
                                                 destination, options);
  co_await source.Spare(Version{});
  co_return backup;
}

Task<Result<Backup>> CopyBackup(Runtime& runtime, Archive& backup, Archive& destination,
                                BackupOptions options) {
  UPWELL_CO_TRY(co_await ReadBackup(backup));
  options.keep = 1;
  co_return co_await CopyUnderLock(
      runtime, backup, [](Version) -> Task<> { co_return; }, destination, options);
}

Task<Result<LogState>> ReadBackup(Archive& backup) {
  Result<Point> point = co_await NewestPoint(backup);
  if (point.code() == Code::kNotFound)
    co_return Error(Code::kNotFound, "there is no finished backup there; is it mounted?");
  if (point.code() == Code::kDataLoss)
    co_return Error(Code::kDataLoss, "both copies of the backup's recovery point are damaged");
  UPWELL_CO_TRY(point);
  co_return std::move(point->state);
}

std::string ToString(const Backup& backup) {
  constexpr double kMB = 1e6;
  std::string text = fmt::format(
      "Backed up {} array(s) as of version {}: {} objects, {:.1f} MB, of which {:.1f} MB were "
      "copied. The destination keeps {} moment(s).\n",
      backup.array_count, Raw(backup.version), backup.object_count,
      static_cast<double>(backup.size_bytes) / kMB, static_cast<double>(backup.copied_bytes) / kMB,
      backup.moment_count);
  if (!backup.why_unfreed.empty())
    text += fmt::format("Unneeded objects are left for a later backup to free: {}.\n",
                        backup.why_unfreed);
  for (const std::string& name : backup.with_holes_in_history) {
    text += fmt::format("The history of '{}' lacks a write that no running node has; see `upwell lost`.\n", name);
  }
  text += DescribeAttached("The backup does not hold", backup.attached);
  for (const std::string& line : backup.damage) text += line + ".\n";
  return text;
}

}  // namespace upwell
