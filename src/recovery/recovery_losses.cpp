#include "recovery/recovery_losses.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/scope.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "node/member/identity.h"
#include "tiers/archive/pack_reader.h"
#include "tiers/journal/journal_files.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsCheckedAtOnce = 16;

using Chunks = std::set<ChunkKey>;

// Behind the horizon, a write had committed by the checkpoint, or never could.
bool IsCovered(const Journal::Found& piece, const LogState& point) {
  return piece.staged_at < point.horizon ||
         std::ranges::binary_search(point.decided, piece.key.write.low);
}

// A node frees a shard's pieces once that shard is archived, which may be well before the next
// recovery point.
Task<Status> AddArchivedLater(PageStore& pages, std::uint32_t era, const LogState& point,
                              std::map<ArrayId, Chunks>& lost, std::vector<std::string>& unread) {
  co_return co_await ForEach(
      point.shards.size(), kShardsCheckedAtOnce, [&](std::size_t i) -> Task<Status> {
        const Revisions later{point.shards[i].revision, FirstVersionOfEra(era + 1)};
        UPWELL_CO_LET(packs, co_await ListPacks(pages, static_cast<ShardId>(i), later, &unread));
        for (const ListedPack& pack : packs) {
          for (const auto& [chunk, version] : pack.images) {
            if (version > point.version) lost[chunk.array].insert(chunk);
          }
        }
        co_return Status();
      });
}

// Joins the boxes that meet along `dim` and match along every other.
std::vector<Box> JoinAlong(std::vector<Box> boxes, int dim) {
  auto across = [dim](const Box& box) {
    std::array<std::pair<std::int64_t, std::int64_t>, kMaxRank> ranges{};
    for (int d = 0; d < box.rank(); ++d) {
      if (d != dim) ranges.at(d) = {box[d].start, box[d].stop};
    }
    return ranges;
  };
  std::ranges::sort(boxes, {},
                    [&](const Box& box) { return std::pair(across(box), box[dim].start); });
  std::vector<Box> joined;
  for (const Box& box : boxes) {
    if (!joined.empty() && joined.back()[dim].stop == box[dim].start &&
        across(joined.back()) == across(box)) {
      joined.back()[dim].stop = box[dim].stop;
    } else {
      joined.push_back(box);
    }
  }
  return joined;
}

std::vector<Box> RegionsOf(const ArrayEntry& entry, const Chunks& chunks) {
  std::vector<Box> boxes;
  // Not cut at the shape, since growth may have been lost too.
  for (const ChunkKey& chunk : chunks) boxes.push_back(entry.layout->BoxOf(chunk));
  for (int dim = entry.layout->rank - 1; dim >= 0; --dim) boxes = JoinAlong(std::move(boxes), dim);
  return boxes;
}

}  // namespace

Task<Result<std::vector<LostWrites>>> FindLostWrites(Runtime& runtime, Archive& archive,
                                                     std::vector<Disk*> disks) {
  UPWELL_CO_LET(points, co_await RecoveryPoints::List(archive));
  if (points.newest_era() == 0) {
    co_return Error(Code::kInvalidArgument,
                    "this cluster has not been recovered; recover it first");
  }
  Counters counters;
  PageStore pages(runtime, archive, /*cache_bytes=*/0, counters);
  std::vector<LogState> point_of_era;
  std::set<std::uint32_t> eras_before_backup;
  std::map<ArrayId, Chunks> lost;
  std::vector<std::string> unread;
  for (std::uint32_t era = 0; era < points.newest_era(); ++era) {
    UPWELL_CO_LET(found, co_await points.NewestSound(era));
    point_of_era.push_back(found.state.value_or(LogState()));
    if (!found.state && found.damaged.empty()) eras_before_backup.insert(era);
    UPWELL_CO_TRY(co_await AddArchivedLater(pages, era, point_of_era.back(), lost, unread));
  }
  UPWELL_CO_LET(current, co_await points.NewestSound(points.newest_era()));
  const std::uint64_t life = current.state ? current.state->found.life() : 0;
  for (Disk* disk : disks) {
    UPWELL_CO_LET(identity, co_await ReadIdentity(*disk));
    for (const bool set_aside : {true, false}) {
      // Going back to a backup begins an era again that another life may have had, or passed.
      const bool of_another_life = set_aside || (identity && identity->life != life);
      UPWELL_CO_LET(pieces, co_await InspectJournals(runtime, *disk, set_aside));
      for (const Journal::Found& piece : pieces) {
        const std::uint32_t era = EraOf(piece.staged_at);
        // A backup has no point to judge these by. The recovery that ended their era has done so.
        if (eras_before_backup.contains(era)) continue;
        if (era < point_of_era.size() ? !IsCovered(piece, point_of_era[era]) : of_another_life) {
          lost[piece.key.chunk.array].insert(piece.key.chunk);
        }
      }
    }
  }

  std::vector<LostWrites> losses;
  for (const auto& [array, chunks] : lost) {
    LostWrites& writes =
        losses.emplace_back(LostWrites{.array = array, .chunk_count = chunks.size()});
    for (const LogState& point : point_of_era) {
      if (const std::shared_ptr<const ArrayEntry> entry = point.catalog->FindLatest(array)) {
        writes.name = entry->spec.name;
        writes.regions = RegionsOf(*entry, chunks);
      }
    }
  }
  std::ranges::sort(unread);
  for (std::string& name : unread) losses.push_back({.unread_object = std::move(name)});
  co_return losses;
}

std::string ToString(const std::vector<LostWrites>& losses) {
  if (losses.empty())
    return "Neither the archive nor these disks show a write that was not restored.\n";
  std::string text = "The archive and these disks show writes that were not restored:\n";
  for (const LostWrites& lost : losses) {
    if (!lost.unread_object.empty()) {
      text += fmt::format("  perhaps more in {}, which cannot be read\n", lost.unread_object);
      continue;
    }
    const std::string array =
        lost.name.empty()
            ? fmt::format("an array created after the recovery point (id {})", Raw(lost.array))
            : fmt::format("{:?}", lost.name);
    text += fmt::format("  {}: {} chunk(s)\n", array, lost.chunk_count);
    for (const Box& region : lost.regions) text += fmt::format("    {}\n", ToString(region));
  }
  return text;
}

}  // namespace upwell
