// Tests of the disk cache, on a simulated disk.
#include "tiers/disk_cache/disk_cache.h"

#include <gtest/gtest.h>

#include <list>

#include "base/units.h"
#include "sim/runtime/disk.h"
#include "sim/runtime/world.h"
#include "unit/tiers/test_data.h"

namespace upwell {
namespace {

// Plays the policy: the first block in is the first out.
class CacheRig {
 public:
  CacheRig(std::uint64_t seed, std::int64_t capacity_bytes) : world(seed) {
    Restart(capacity_bytes);
  }

  void Restart(std::int64_t capacity_bytes) {
    order.clear();
    DiskCache::Hooks hooks{
        .stored =
            [this](const ChunkKey& chunk, std::int64_t /*bytes*/) {
              EXPECT_EQ(std::ranges::count(order, chunk), 0);
              order.push_back(chunk);
            },
        .dropped = [this](const ChunkKey& chunk) { EXPECT_EQ(order.remove(chunk), 1U); },
        .victim = [this] { return order.empty() ? std::nullopt : std::optional(order.front()); }};
    cache.emplace(world.runtime(), disk, capacity_bytes, std::move(hooks), counters);
    world.Run(cache->Recover());
  }

  void Stop() {
    calls.Cancel();
    cache.reset();
  }

  static Bytes BlockOf(const ChunkKey& chunk, Version version, std::int64_t size) {
    return Noise((chunk.step * 1000) + Raw(version), size);
  }

  bool Put(std::int64_t step, std::int64_t size, Version version = Version{1}) {
    return world.Run(cache->Put(Chunk(1, step), version, BlockOf(Chunk(1, step), version, size)));
  }

  Task<> PutSoon(ChunkKey chunk, Version version, std::int64_t size) {
    co_await cache->Put(chunk, version, BlockOf(chunk, version, size));
  }

  Task<> Check(ChunkKey chunk) {
    const Version version = cache->VersionOf(chunk).value_or(Version{});
    const Result<Bytes> block = co_await cache->Get(chunk, version);
    if (!block.ok()) co_return;
    ++(block->text() == BlockOf(chunk, version, SizeOf(*block)).text() ? right : wrong);
  }

  void CheckAll() {
    EXPECT_EQ(cache->KeysAfter({}, SIZE_MAX).size(), order.size());
    for (const ChunkKey& chunk : cache->KeysAfter({}, SIZE_MAX)) world.Run(Check(chunk));
  }

  sim::World world;
  sim::SimDisk disk{world};
  Counters counters;
  std::list<ChunkKey> order;
  std::optional<DiskCache> cache;
  std::size_t right = 0;
  std::size_t wrong = 0;
  Scope calls;
};

TEST(DiskCache, KeepsALastCopyForAsLongAsItIsOne) {
  CacheRig rig(1, kMiB);
  bool is_last = true;
  rig.cache->Protect([&](const ChunkKey& chunk) { return is_last && chunk == Chunk(1, 0); });
  const auto fill = [&](std::int64_t first) {
    for (std::int64_t step = first; step < first + 40; ++step) ASSERT_TRUE(rig.Put(step, 50'000));
  };
  fill(0);
  rig.world.Run(rig.cache->SetCapacity(kMiB / 4));
  rig.world.Run(rig.cache->DropIf([](const ChunkKey&) { return true; }));
  EXPECT_EQ(rig.cache->KeysAfter({}, SIZE_MAX), std::vector{Chunk(1, 0)});

  is_last = false;
  rig.world.RunFor(5s);
  fill(40);
  EXPECT_FALSE(rig.cache->VersionOf(Chunk(1, 0)));
  rig.CheckAll();
}

TEST(DiskCache, KeepsABlockUntilItsPackIsKnownToHaveParity) {
  CacheRig rig(1, kMiB);
  const auto fill = [&](std::int64_t first) {
    for (std::int64_t step = first; step < first + 40; ++step) ASSERT_TRUE(rig.Put(step, 50'000));
  };
  const auto restart = [&] {
    rig.world.RunFor(5s);
    rig.Stop();
    rig.Restart(kMiB);
    rig.cache->RequireParity([](const ChunkKey& chunk, Version) { return chunk.step >= 100; });
  };
  for (std::int64_t step = 0; step < 9; ++step) ASSERT_TRUE(rig.Put(step, 50'000));
  restart();
  ASSERT_TRUE(rig.Put(9, 50'000));
  fill(100);
  restart();
  EXPECT_EQ(rig.cache->KeysAwaitingParity({}, SIZE_MAX).size(), 10U);
  EXPECT_FALSE(rig.Put(0, 50'000, Version{2}));
  rig.world.Run(rig.cache->SetCapacity(kMiB / 4));
  rig.world.Run(rig.cache->DropIf([](const ChunkKey&) { return true; }));
  for (std::int64_t step = 0; step < 10; ++step) {
    EXPECT_EQ(rig.cache->VersionOf(Chunk(1, step)), Version{1});
    rig.cache->NoteParity(Chunk(1, step), Version{1});
  }

  rig.world.Run(rig.cache->SetCapacity(kMiB / 4));
  EXPECT_LE(rig.disk.used_bytes(), kMiB / 4);
  fill(200);
  EXPECT_GE(rig.cache->KeysAfter({}, 1).front().step, 200U);
  rig.CheckAll();
}

TEST(DiskCache, ShrinksNoFurtherThanItsLastCopiesAllow) {
  for (const bool moves_fail : {false, true}) {
    SCOPED_TRACE(moves_fail);
    CacheRig rig(1, 4 * kMiB);
    bool are_last = true;
    rig.cache->Protect([&](const ChunkKey& chunk) { return are_last && chunk.step % 3 == 0; });
    for (int step = 0; step < 60; ++step) ASSERT_TRUE(rig.Put(step, 64 * kKiB));
    rig.disk.conditions.write_error_chance = moves_fail ? 1 : 0;
    rig.world.Run(rig.cache->SetCapacity(kMiB / 2));
    rig.disk.conditions = {};
    EXPECT_LE(rig.disk.used_bytes(), moves_fail ? 4 * kMiB : 2 * kMiB);
    for (int step = 100; step < 400; step += 3) rig.Put(step, 50'000);
    for (int step = 0; step < 60; step += 3) rig.world.Run(rig.Check(Chunk(1, step)));
    EXPECT_EQ(rig.right, 20U);

    are_last = false;
    rig.world.Run(rig.cache->SetCapacity(kMiB / 2));
    EXPECT_LE(rig.disk.used_bytes(), kMiB / 2);
  }
}

TEST(DiskCache, ThatCannotShrinkAfterARestartDoesNotGrow) {
  CacheRig rig(1, kMiB);
  for (int step = 0; step < 2; ++step) ASSERT_TRUE(rig.Put(step, 480 * kKiB));
  rig.world.RunFor(5s);
  rig.Stop();
  rig.Restart(2 * kMiB);
  rig.cache->Protect([](const ChunkKey& chunk) { return chunk.step < 2; });
  rig.world.Run(rig.cache->SetCapacity(900 * kKiB));
  for (int step = 2; step < 20; ++step) rig.Put(step, 50'000);
  EXPECT_LE(rig.disk.used_bytes(), kMiB + 64 * kKiB);
  for (int step = 0; step < 2; ++step) rig.world.Run(rig.Check(Chunk(1, step)));
  EXPECT_EQ(rig.right, 2U);
}

TEST(DiskCache, GivesTheRightBytesOrNoneWhileEverythingRaces) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    CacheRig rig(seed, kMiB);
    sim::Dice& dice = rig.world.dice();
    rig.disk.conditions.read_error_chance = rig.disk.conditions.write_error_chance =
        dice.OneOf({0.0, 0.03});
    for (int step = 0; step < 400; ++step) {
      const ChunkKey chunk = Chunk(1, dice.Between(0, 60));
      const auto version = static_cast<Version>(dice.Between(1, 3) + (step / 50));
      rig.calls.Spawn(rig.PutSoon(chunk, version, dice.Between(1, dice.OneOf({5000, 100'000}))));
      rig.calls.Spawn(rig.Check(Chunk(1, dice.Between(0, 60))));
      if (dice.Chance(0.05)) rig.cache->Drop(chunk);
      if (dice.Chance(0.05)) rig.calls.Spawn(rig.cache->SetCapacity(dice.Between(0, 2 * kMiB)));
      if (dice.Chance(0.03)) rig.calls.Cancel();
      rig.world.RunFor(dice.Chance(0.02) ? 2s : dice.Between({0us, 400us}));
    }
    rig.disk.conditions = {};
    const std::int64_t capacity = dice.Between(0, kMiB);
    rig.world.Run(rig.cache->SetCapacity(capacity));
    EXPECT_LE(rig.disk.used_bytes(), capacity);
    rig.world.RunFor(10s);
    EXPECT_LE(rig.disk.used_bytes(), rig.cache->used_bytes());
    EXPECT_LE(rig.cache->used_bytes(), capacity);
    rig.CheckAll();
    EXPECT_GT(rig.right, 20U);
    EXPECT_EQ(rig.wrong, 0U);

    // No space has leaked.
    rig.world.Run(rig.cache->SetCapacity(kMiB));
    EXPECT_TRUE(rig.Put(999, kMiB - (32 * kKiB)));
  }
}

TEST(DiskCache, EvictsLittleMoreThanItMustForMixedSizes) {
  CacheRig rig(1, 16 * kMiB);
  std::map<ChunkKey, std::int64_t> sizes;
  for (int step = 0; step < 1500; ++step) {
    sizes[Chunk(1, step)] = rig.world.dice().Between(30 * kKiB, 130 * kKiB);
    ASSERT_TRUE(rig.Put(step, sizes[Chunk(1, step)]));
    // As a real policy would, it picks victims all over the file.
    if (rig.world.dice().Chance(0.5))
      rig.order.splice(rig.order.end(), rig.order, rig.order.begin());
  }
  std::int64_t held = 0;
  for (const ChunkKey& chunk : rig.order) held += sizes[chunk];
  EXPECT_GT(held, 16 * kMiB * 9 / 10);
}

TEST(DiskCache, ShrinkingKeepsTheBlocksThatThePolicyPrefers) {
  CacheRig rig(1, 4 * kMiB);
  for (int step = 0; step < 60; ++step) ASSERT_TRUE(rig.Put(step, 64 * kKiB));
  rig.world.Run(rig.cache->SetCapacity(2 * kMiB));
  EXPECT_LE(rig.disk.used_bytes(), 2 * kMiB);
  EXPECT_EQ(rig.cache->KeysAfter({}, 1), std::vector{Chunk(1, 29)});
  rig.CheckAll();
  EXPECT_EQ(rig.right, 31U);
}

TEST(DiskCache, EvictsToKeepItsTableWithinItsMemory) {
  CacheRig rig(1, 64 * kMiB);
  rig.cache->LimitTable(100 * kKiB);
  for (int step = 0; step < 6000; ++step) ASSERT_TRUE(rig.Put(step, 100));
  EXPECT_NEAR(rig.cache->table_bytes(), 99 * kKiB, kKiB);
  EXPECT_FALSE(rig.cache->VersionOf(Chunk(1, 0)));
  rig.CheckAll();
  EXPECT_EQ(rig.right, rig.order.size());
}

TEST(DiskCache, KeepsTheNewerVersion) {
  CacheRig rig(1, kMiB);
  EXPECT_TRUE(rig.Put(0, 100, Version{5}));
  EXPECT_FALSE(rig.Put(0, 100, Version{4}));
  EXPECT_TRUE(rig.Put(0, 100, Version{6}));
  EXPECT_EQ(rig.world.Run(rig.cache->Get(Chunk(1, 0), Version{5})).code(), Code::kNotFound);
  EXPECT_FALSE(rig.Put(1, 2 * kMiB));
  EXPECT_EQ(rig.cache->VersionOf(Chunk(1, 0)), Version{6});
}

TEST(DiskCache, FindsItsBlocksAfterARestart) {
  CacheRig rig(1, 8 * kMiB);
  for (int step = 0; step < 400; ++step) rig.Put(step, rig.world.dice().Between(1, 60'000));
  rig.world.Run(rig.cache->DropIf([](const ChunkKey& chunk) { return chunk.step % 7 == 0; }));
  const std::vector<ChunkKey> before = rig.cache->KeysAfter({}, SIZE_MAX);
  rig.world.RunFor(5s);
  rig.Stop();
  rig.Restart(8 * kMiB);
  EXPECT_EQ(rig.cache->KeysAfter({}, SIZE_MAX), before);
  rig.CheckAll();
  EXPECT_EQ(rig.right, before.size());
}

TEST(DiskCache, OpensByItselfOnceTheDiskWorksAgain) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    CacheRig rig(seed, 2 * kMiB);
    for (int step = 0; step < 30; ++step) ASSERT_TRUE(rig.Put(step, 60'000));
    rig.world.RunFor(5s);
    rig.Stop();
    rig.disk.conditions.write_error_chance = 1;
    rig.Restart(2 * kMiB);
    EXPECT_FALSE(rig.Put(30, 60'000));
    rig.world.Run(rig.cache->SetCapacity(kMiB));
    rig.disk.conditions.write_error_chance = 0.7;  // So that either file may be the one to fail.
    rig.world.RunFor(3s);
    rig.disk.conditions = {};
    rig.world.RunFor(3s);
    rig.CheckAll();
    EXPECT_GE(rig.right, 15U);
    EXPECT_EQ(rig.wrong, 0U);
    EXPECT_TRUE(rig.Put(30, 60'000));
    rig.world.Run(rig.cache->SetCapacity(kMiB));
    EXPECT_LE(rig.disk.used_bytes(), kMiB);
  }
}

TEST(DiskCache, WorksOnAfterPowerLossDamageAndASmallerCapacity) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    CacheRig rig(seed, 2 * kMiB);
    for (int step = 0; step < 200; ++step) {
      rig.Put(step, rig.world.dice().Between(1, 30'000));
      rig.world.RunFor(100ms);
    }
    rig.Stop();
    rig.disk.AfterPowerLoss();
    for (const FileEntry& entry : rig.disk.entries())
      rig.disk.file(entry.name).Rot(rig.world.dice());
    rig.Restart(kMiB);
    EXPECT_LE(rig.disk.used_bytes(), kMiB);
    rig.CheckAll();
    rig.right = rig.wrong = 0;
    for (int step = 200; step < 300; ++step) ASSERT_TRUE(rig.Put(step, 20'000));
    rig.CheckAll();
    EXPECT_GE(rig.right, 45U);
    EXPECT_EQ(rig.wrong, 0U);
  }
}

}  // namespace
}  // namespace upwell
