// Upkeep of a large cache of images, which takes turns with other tasks.
#include "tiers/memory/memory_cache.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace upwell {
namespace {

constexpr std::uint32_t kImages = 10'000;

ChunkKey Step(std::uint32_t step) { return {.array = ArrayId{1}, .step = step}; }

class LargeMemoryCache : public testing::Test {
 protected:
  LargeMemoryCache() {
    for (std::uint32_t step = 0; step < kImages; ++step) Keep(step, 5);
  }
  void Keep(std::uint32_t step, std::uint64_t version) {
    cache.Keep(Step(step), {.version = Version{version}}, false);
  }
  std::int64_t held_bytes() { return counters["memory_image_bytes_now"]; }

  sim::World world;
  Scheduler::Enter enter{world.runtime()};
  Counters counters;
  Policy policy{
      {.memory_bytes = kGiB, .owns = [](const Layout&, const ChunkKey&) { return true; }}};
  MemoryCache cache{kGiB, {}, policy, counters};
};

TEST_F(LargeMemoryCache, DroppedImagesAreGoneAtOnceAndFreedAFewAtATime) {
  const std::int64_t each = held_bytes() / kImages;
  cache.DropIf([](const ChunkKey& chunk) { return chunk.step % 2 == 0; });
  EXPECT_EQ(cache.Find(Step(kImages - 2)), nullptr);
  EXPECT_NE(cache.Find(Step(kImages - 1)), nullptr);

  Keep(kImages - 2, 3);  // It came after the drop, so it stays, though the dropped one was newer.
  Keep(kImages - 4, 3);
  cache.DropIf([](const ChunkKey& chunk) { return chunk.step == kImages - 4; });
  const auto watch = [&]() -> Task<> {
    for (std::int64_t before = held_bytes(); before > each * (kImages / 2 + 1);) {
      co_await Yield();
      EXPECT_LE(std::exchange(before, held_bytes()) - held_bytes(), each * 512);
    }
  };
  world.Run(watch());
  world.Run(cache.AwaitDrops());
  EXPECT_EQ(held_bytes(), each * (kImages / 2 + 1));
  EXPECT_EQ(cache.Find(Step(kImages - 2))->version, Version{3});
  EXPECT_EQ(cache.Find(Step(kImages - 4)), nullptr);
}

}  // namespace
}  // namespace upwell
