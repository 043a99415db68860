// When the archive's queue holds other jobs back for one of high priority.
#include "tiers/archive_queue.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace upwell {
namespace {

Task<> ReadCold(ArchiveQueue& queue) { co_return queue.NoteColdRead(); }

// Several loads wait for each turn, and the archive takes longer the more it is sent.
Task<bool> HoldsBackAfter(Duration overload) {
  ArchiveQueue queue;
  int under_way = 0;
  const auto load = [&]() -> Task<> {
    for (;;) {
      const auto turn = co_await queue.Turn(kMiB);
      const Duration took = 20ms * ++under_way;
      co_await Sleep(took);
      --under_way;
      queue.OnRead(kMiB, took);
    }
  };
  Scope loads;
  for (int i = 0; i < 100; ++i) loads.Spawn(load());
  co_await Sleep(overload);
  loads.Cancel();
  co_await OnBehalfOf({.rank = Rank::kHigh}, ReadCold(queue));
  co_return !queue.TryTurn(1).has_value();
}

TEST(ArchiveQueue, HoldsOthersBackOnlyOnceTheArchiveHasBeenFullForAWhile) {
  sim::World world;
  EXPECT_FALSE(world.Run(HoldsBackAfter(500ms)));
  EXPECT_TRUE(world.Run(HoldsBackAfter(1500ms)));
}

}  // namespace
}  // namespace upwell
