// How a disk is shared between a user with many threads and one with a single thread.
#include "tiers/disk_queue.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

// The disk serves one read at a time, in 4 ms. Gives each user's reads in ten seconds.
Task<std::array<int, 2>> ReadsOf(std::array<int, 2> threads) {
  DiskQueue queue;
  std::array<int, 2> reads{};
  MonotonicTime busy_until = Now();
  const auto read = [&]() -> Task<> {
    for (;; ++reads.at(CurrentRequester().user)) {
      const auto turn = co_await queue.Turn(kMiB);
      const MonotonicTime began = Now();
      busy_until = std::max(busy_until, began) + 4ms;
      co_await SleepUntil(busy_until);
      queue.OnRead(kMiB, Now() - began);
    }
  };
  Scope readers;
  for (std::uint32_t user = 0; user < threads.size(); ++user) {
    for (int i = 0; i < threads.at(user); ++i) readers.Spawn(OnBehalfOf({.user = user}, read()));
  }
  co_await Sleep(5s);
  reads = {};
  co_await Sleep(10s);
  co_return reads;
}

TEST(DiskQueue, UsersShareEvenlyAndKeepTheDiskBusy) {
  sim::World world;
  const auto [of_many, of_one] = world.Run(ReadsOf({64, 1}));
  EXPECT_GT(of_one, 0.75 * of_many);
  EXPECT_NEAR(of_many + of_one, 2500, 25);
}

}  // namespace
}  // namespace upwell
