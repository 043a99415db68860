// Tests of sets of packs: how they are cut, rebuilt, replaced and collected.
#include <gtest/gtest.h>

#include "sim/runtime/archive.h"
#include "sim/runtime/world.h"
#include "tiers/archive/parity_reader.h"
#include "tiers/archive/shard_update.h"
#include "tiers/archive/stored_sets.h"
#include "tiers/common/block.h"
#include "unit/tiers/test_data.h"

namespace upwell {
namespace {

class SetRig {
 public:
  explicit SetRig(std::uint64_t seed = 1) : world(seed) {
    index.open_sets().SetCapacity(kGiB);
    index.parity().least_pack_bytes = kKiB;
  }

  // Sends a batch after each `batch` images, as write-back does.
  void Write(const std::vector<std::pair<std::int64_t, std::int64_t>>& steps_and_sizes,
             std::size_t batch = SIZE_MAX) {
    const Version version{Raw(root.revision) + 1};
    const auto upload = [&]() -> Task<Result<std::string>> {
      ShardUpdate update(index, root, {{kLatest, [](const ChunkKey&) { return true; }}}, kGiB);
      for (std::size_t i = 0; i < steps_and_sizes.size(); ++i) {
        const auto [step, size] = steps_and_sizes[i];
        const std::uint64_t seal = ImageSeal(Chunk(1, step), version);
        if (i % batch == 0) UPWELL_CO_TRY(update.SendPack(steps_and_sizes.size() - i));
        UPWELL_CO_TRY(co_await update.Add(Chunk(1, step), version,
                                          EncodeBlock(Noise(seal, size), Codec::kNone, 1, seal)));
      }
      co_return co_await update.Finish();
    };
    root = {root.shard, version, *world.Run(upload())};
  }
  void WriteSteps(std::int64_t start, std::int64_t stop, std::int64_t size,
                  std::size_t batch = SIZE_MAX) {
    std::vector<std::pair<std::int64_t, std::int64_t>> steps;
    for (std::int64_t step = start; step < stop; ++step) steps.emplace_back(step, size);
    Write(steps, batch);
  }

  void StoreSets() {
    const ParityWork work = *world.Run(index.PlanParity(root));
    for (const NewSet& set : work.sets)
      ASSERT_TRUE(world.Run(StoreSet(index.pages(), root.shard, set.packs, work.generation)).ok());
  }
  void Collect(const ShardRoot& by) { ASSERT_TRUE(world.Run(index.CollectGarbage(by)).ok()); }

  std::vector<ArchivedImage> Images(const ShardRoot& at) {
    return *world.Run(index.ImagesAfter(at, {}));
  }
  // Takes each pack away in turn.
  void ExpectProtected(const ShardRoot& at) {
    for (const ArchivedImage& image : Images(at)) {
      auto pack = archive.objects.extract(image.object);
      ParityReader reader(world.runtime(), archive);
      const Result<Bytes> whole = world.Run(reader.RebuildPack(image.object));
      const Result<Bytes> block = world.Run(reader.RebuildBlock(image));
      ASSERT_EQ(whole.status().message() + block.status().message(), "");
      EXPECT_TRUE(whole->text() == pack.mapped());
      EXPECT_TRUE(block->text() == pack.mapped().substr(image.offset, image.size_bytes));
      archive.objects.insert(std::move(pack));
    }
  }

  std::int64_t BytesIn(bool parity) const {
    std::int64_t bytes = 0;
    for (const auto& [name, object] : archive.objects)
      bytes += name.ends_with(".parity") == parity ? std::ssize(object) : 0;
    return bytes;
  }
  double ParityShare() const {
    return static_cast<double>(BytesIn(true)) / static_cast<double>(BytesIn(false));
  }

  sim::World world;
  sim::SimArchive archive{world};
  Counters counters;
  ArchiveIndex index{world.runtime(), archive, 16 * kMiB, counters};
  ShardRoot root{ShardId{3}};
};

TEST(Sets, AddAboutASeventhHoweverAnUpdateIsBatched) {
  for (const std::int64_t count : {7, 9, 13, 50, 200}) {
    for (const std::size_t batch : {1, 3, 16, 30, 1000}) {
      SetRig rig;
      rig.WriteSteps(0, count, 20'000, batch);
      EXPECT_LT(rig.ParityShare(), count < 50 ? 0.24 : 0.18) << count << " " << batch;
    }
  }
}

TEST(Sets, EndWithEachBatchIfThereIsNoMemoryForTheirSums) {
  SetRig rig;
  rig.index.open_sets().SetCapacity(0);
  rig.WriteSteps(0, 6, 20'000, /*batch=*/2);
  EXPECT_NEAR(rig.ParityShare(), 0.5, 0.02);
  rig.ExpectProtected(rig.root);
}

// The collector goes by an older root, as it does by the recovery point's.
TEST(Sets, ProtectEveryNeededPackThroughOverwritesAndLeaveNothingBehind) {
  for (std::uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    SetRig rig(seed);
    sim::Dice& dice = rig.world.dice();
    ShardRoot point = rig.root;
    for (int round = 0; round < 20 && !HasFailure(); ++round) {
      std::vector<std::pair<std::int64_t, std::int64_t>> steps;
      for (std::int64_t i = dice.OneOf({1, 2, 20}); i > 0; --i)
        steps.emplace_back(dice.Between(0, 30), dice.Between(1, 4000));
      std::ranges::sort(steps);
      steps.erase(std::ranges::unique(steps, {}, [](auto& step) { return step.first; }).begin(),
                  steps.end());
      rig.Write(steps, dice.OneOf({2, 100}));
      if (dice.Chance(0.5)) rig.StoreSets();
      if (dice.Chance(0.4)) point = rig.root;
      rig.Collect(point);
      rig.ExpectProtected(point);
      rig.ExpectProtected(rig.root);
    }
    rig.Collect({rig.root.shard, Version{1000}, ""});
    EXPECT_TRUE(rig.archive.objects.empty());
  }
}

TEST(Sets, ThatAreMostlyDeadGiveWayToSmallerOnes) {
  SetRig rig;
  rig.WriteSteps(0, 7, 100'000);
  rig.WriteSteps(0, 5, 10);
  rig.Collect(rig.root);
  EXPECT_GT(rig.BytesIn(false), 700'000);
  rig.StoreSets();
  rig.Collect(rig.root);
  EXPECT_LT(rig.BytesIn(false), 210'000);
  EXPECT_LT(rig.BytesIn(true), 110'000);
  rig.ExpectProtected(rig.root);
}

TEST(Sets, AreMadeForOlderPacksAndJoinedWhenTheyAreThin) {
  for (const bool had_parity : {false, true}) {
    SetRig rig;
    rig.index.parity().enabled = had_parity;
    for (std::int64_t step = 0; step < 21; ++step) rig.WriteSteps(step, step + 1, 100'000);
    rig.StoreSets();
    rig.Collect(rig.root);
    EXPECT_LT(rig.ParityShare(), 0.15);
    EXPECT_TRUE(rig.world.Run(rig.index.PlanParity(rig.root))->empty());
    rig.ExpectProtected(rig.root);
  }
}

TEST(Sets, NeverVouchForAPackThatWasDamagedBefore) {
  SetRig rig;
  rig.index.parity().enabled = false;
  for (std::int64_t step = 0; step < 3; ++step) rig.WriteSteps(step, step + 1, 1000);
  const std::string damaged = rig.Images(rig.root).front().object;
  rig.archive.objects.at(damaged)[100] ^= 1;
  rig.StoreSets();
  const ParityWork left = *rig.world.Run(rig.index.PlanParity(rig.root));
  ASSERT_EQ(left.sets.size(), 1U);
  ASSERT_EQ(left.sets[0].packs.size(), 1U);
  EXPECT_EQ(ObjectName(rig.root.shard, left.sets[0].packs[0].id), damaged);
}

TEST(Sets, GiveNoWrongPackWhenTwoAreDamagedAndCallNoOutageALoss) {
  SetRig rig;
  rig.WriteSteps(0, 14, 1000);
  const std::vector<ArchivedImage> images = rig.Images(rig.root);
  rig.archive.objects.erase(images[0].object);
  rig.archive.objects.at(images[2].object)[images[2].offset + 100] ^= 1;
  ParityReader reader(rig.world.runtime(), rig.archive);
  EXPECT_EQ(rig.world.Run(reader.RebuildPack(images[0].object)).code(), Code::kDataLoss);
  EXPECT_EQ(rig.world.Run(reader.RebuildBlock(images[0])).code(), Code::kDataLoss);
  EXPECT_TRUE(rig.world.Run(reader.RebuildBlock(images[1])).ok());
  rig.archive.conditions.away = true;
  EXPECT_EQ(rig.world.Run(reader.RebuildBlock(images[1])).code(), Code::kUnavailable);
}

}  // namespace
}  // namespace upwell
