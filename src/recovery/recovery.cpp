#include "recovery/recovery.h"

#include "base/scope.h"
#include "base/units.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "tiers/archive/archive_index.h"

namespace upwell {
namespace {

constexpr std::int64_t kIndexCacheBytes = 16 * kMiB;
constexpr std::size_t kShardsInFlight = 16;

// Versions, batches and array ids jump past all that the lost log can have given out. So nothing
// that a disk, a client or a stray node remembers can pass for something new.
LogState BeginEra(LogState state, std::uint32_t era) {
  const Version start = FirstVersionOfEra(era);
  state.found.set_era(era);
  // The point may predate the shards' first homes, and some founders may be gone since.
  state.found.set_founders(std::min(state.found.founders(), 2U));
  state.version = state.horizon = state.map_version = state.recoverable = start;
  state.last_batch = state.next_array = Raw(start);
  state.committer = {};
  state.members.clear();
  state.decided.clear();
  for (auto& [id, node] : state.nodes) node.member = {};
  for (ShardEntry& shard : state.shards) {
    shard.write_set.clear();
    shard.revision = shard.archived_through = start;
  }
  return state;
}

// An older point would be no better: it needs the same objects, or ones that were collected.
Task<Status> NoteMissingObjects(Runtime& runtime, Archive& archive, const LogState& point,
                                std::vector<std::string>& damage) {
  Counters counters;
  ArchiveIndex index(runtime, archive, kIndexCacheBytes, counters);
  co_return co_await ForEach(
      point.shards.size(), kShardsInFlight, [&](std::size_t i) -> Task<Status> {
        const ShardEntry& shard = point.shards[i];
        const auto missing =
            co_await index.MissingObjects({static_cast<ShardId>(i), shard.revision, shard.root});
        if (missing.code() == Code::kDataLoss) {
          damage.push_back(
              fmt::format("Reads in shard {} may fail: {}", i, missing.status().message()));
          co_return Status();
        }
        UPWELL_CO_TRY(missing);
        for (const std::string& object : *missing) {
          damage.push_back(
              fmt::format("The archive lacks {}; any chunks in it cannot be read", object));
        }
        co_return Status();
      });
}

// What was archived after the point is all that is left of those writes, though no root names it.
Task<Status> HoldLaterObjects(Archive& archive, const LogState& point, std::uint32_t new_era) {
  co_return co_await ForEach(
      point.shards.size(), kShardsInFlight, [&](std::size_t i) -> Task<Status> {
        const auto shard = static_cast<ShardId>(i);
        const Revisions hold{point.shard(shard).revision, FirstVersionOfEra(new_era)};
        co_return co_await archive.Put(HoldName(shard, hold), {});
      });
}

Status NotEmpty() {
  return {Code::kAlreadyExists,
          "etcd holds a log already. If it is this cluster's and sound, just start the nodes. "
          "Otherwise stop them, start etcd on new, empty directories, and recover again"};
}

}  // namespace

Task<Result<Recovery>> RecoverLog(Runtime& runtime, LogStore& log, Archive& archive) {
  const Result<std::uint64_t> end = co_await log.Barrier();
  UPWELL_CO_TRY(end);
  if (*end != 0) co_return NotEmpty();

  const Result<RecoveryPoints> points = co_await RecoveryPoints::List(archive);
  UPWELL_CO_TRY(points);
  const Result<RecoveryPoints::Found> found = co_await points->NewestSound(points->newest_era());
  UPWELL_CO_TRY(found);
  if (!found->state) {
    co_return Error(Code::kDataLoss,
                    "every recovery point in the archive is damaged; restore {} from a backup",
                    found->damaged.front());
  }
  const LogState& point = *found->state;
  UPWELL_CO_TRY(co_await CheckMarker(archive, point.found.cluster_id()));

  Recovery recovery{.era = points->newest_era() + 1,
                    .point = found->name,
                    .version = point.version,
                    .array_count = point.catalog->arrays.size()};
  for (const std::string& name : found->damaged) {
    recovery.damage.push_back(fmt::format("The newer recovery point {} is damaged", name));
  }
  UPWELL_CO_TRY(co_await NoteMissingObjects(runtime, archive, point, recovery.damage));
  UPWELL_CO_TRY(co_await HoldLaterObjects(archive, point, recovery.era));

  // The archive learns of the era first, so that no later recovery can begin the same one.
  const LogState seed = BeginEra(point, recovery.era);
  UPWELL_CO_TRY(co_await PutRecoveryPoint(archive, seed.version, EncodeRecoveryPoint(seed)));
  UPWELL_CO_TRY(co_await log.Trim({seed.last_batch, Encode(seed).SerializeAsString()}));
  const Result<std::uint64_t> new_end = co_await log.Barrier();
  UPWELL_CO_TRY(new_end);
  if (*new_end < seed.last_batch) co_return NotEmpty();
  co_return recovery;
}

std::string ToString(const Recovery& recovery) {
  std::string text = fmt::format(
      "Recovered {} array(s) as of version {}, from {}. Era {} begins.\n"
      "Later writes, and later changes to arrays, attributes and snapshots, are not restored.\n",
      recovery.array_count, Raw(recovery.version), recovery.point, recovery.era);
  for (const std::string& line : recovery.damage) text += line + ".\n";
  return text;
}

}  // namespace upwell
