#include "sim/cluster/rationer.h"

#include <fmt/ranges.h>

#include "client/catalog/room_usage.h"
#include "node/common/charged_names.h"
#include "recovery/backup.h"

namespace upwell::sim {
namespace {

constexpr double kRationedChance = 0.2;
constexpr DurationRange kRationPause{0ms, 1s};

void AddImage(const Catalog& catalog, const ArchivedImage& image, Version next, RoomUsage& room) {
  const auto sees = [&](const auto& array) { return array && !array->IsFreed(image.chunk); };
  const SnapshotEntry* holder = nullptr;
  for (const auto& [name, one] : catalog.snapshots) {
    if (!one->moment && image.version <= one->version && one->version < next &&
        sees(catalog.Find(image.chunk.array, *one)) &&
        (holder == nullptr || one->version < holder->version))
      holder = one.get();
  }
  if (next == kLatest && sees(catalog.Find(image.chunk.array))) {
    room.live_bytes += image.size_bytes;
  } else if (holder != nullptr) {
    room.snapshots[holder->owner] += image.size_bytes;
  } else {
    room.history_bytes += image.size_bytes;
  }
}

std::string InWords(const std::map<std::string, RoomUsage>& rooms) {
  std::string text;
  for (const auto& [name, room] : rooms) {
    text += fmt::format("{}: {} live, {} history, {} unarchived, {}; ", name, room.live_bytes,
                        room.history_bytes, room.unarchived_bytes, room.snapshots);
  }
  return text;
}

}  // namespace

Task<> Ration(Testbed& testbed) {
  Dice& dice = testbed.world.dice();
  if (!dice.Chance(kRationedChance)) co_return;
  Client admin(testbed.world.runtime(), std::make_shared<ClusterView>(testbed.cluster.seeds()));
  for (testbed.witness.may_have_quotas = true;; co_await Sleep(dice.Between(kRationPause))) {
    const auto& arrays = testbed.witness.arrays;
    const std::string name = std::next(arrays.begin(), dice.Below(arrays.size()))->spec.name;
    const auto room = co_await Within(Now() + 1s, GetUsage(admin, name));
    const std::int64_t held = room && room->ok() ? (*room)->charged_bytes : 0;
    std::ignore = co_await SetQuota(admin, name, held + dice.Between(0, held));
    co_await Sleep(dice.Between(kRationPause));
    std::ignore = co_await SetQuota(admin, name, std::nullopt);
  }
}

Task<> EndQuotas(Testbed& testbed, std::string& news) {
  for (const ArrayModel& array : testbed.witness.arrays) {
    for (;; co_await Sleep(10ms)) {
      const Status ended = co_await SetQuota(testbed.client, array.spec.name, std::nullopt);
      if (ended.ok() || testbed.client.view().map()->level() < Level::kRelease07) break;
      news = ended.message();
    }
  }
}

Task<Result<std::map<std::string, RoomUsage>>> WalkArchive(World& world,
                                                           const SimArchive& archive) {
  SimArchive still(world);
  still.objects = archive.objects;
  UPWELL_CO_LET(point, co_await ReadBackup(still));
  Counters counters;
  ArchiveIndex index(world.runtime(), still, 16 * kMiB, counters);
  std::map<std::string, RoomUsage> rooms;
  const auto walk = [&](std::size_t i) -> Task<Status> {
    const ShardRoot root{ShardId(i), point.shards[i].revision, point.shards[i].root};
    for (ChunkKey after;;) {
      UPWELL_CO_LET(images, co_await index.ImagesAfter(root, after));
      if (images.empty()) co_return Status();
      after = images.back().chunk;
      for (auto image = images.begin(); image != images.end(); ++image) {
        const auto next = std::next(image);
        const bool is_last = next == images.end() || next->chunk != image->chunk;
        const std::string name = ChargedName(*point.catalog, image->chunk.array);
        if (image->size_bytes > 0 && !name.empty()) {
          AddImage(*point.catalog, *image, is_last ? kLatest : next->version,
                   rooms[name.substr(0, name.find('/'))]);
        }
      }
    }
  };
  UPWELL_CO_TRY(co_await ForEach(point.shards.size(), point.shards.size(), walk));
  co_return rooms;
}

// A snapshot may end, or a layout be built, between the flush and the question.
Task<> AwaitRightUsage(Testbed& testbed, std::string& news) {
  if (testbed.client.view().map()->level() < Level::kRelease07) co_return;
  for (;; co_await Sleep(1s), co_await testbed.Flush()) {
    const auto told = co_await GetUsage(testbed.client, "");
    const auto walked = co_await WalkArchive(testbed.world, testbed.cluster.archive);
    if (!told.ok() || !walked.ok()) {
      news = told.status().message() + walked.status().message();
      continue;
    }
    std::map<std::string, RoomUsage> rooms;
    for (const RoomUsage& part : told->parts) {
      if (part.stored_bytes > 0) rooms[part.name] = part;
    }
    if (InWords(rooms) == InWords(*walked)) co_return;
    news = fmt::format("it says {} but the archive has {}", InWords(rooms), InWords(*walked));
  }
}

}  // namespace upwell::sim
