// How sending and receiving share the transfer threads.
#include "host/bulk_mover.h"

#include <gtest/gtest.h>

#include "sim/runtime/world.h"

namespace upwell {
namespace {

using Direction = BulkMover::Direction;

// Gives the turns that each direction got in a second, when each turn takes a millisecond.
std::array<int, 2> TurnsOf(int senders, int receivers) {
  sim::World world;
  BulkMover mover(nullptr, 2);
  std::array<int, 2> turns{};
  const auto move = [&](Direction direction) -> Task<> {
    for (;; ++turns.at(static_cast<std::size_t>(direction))) {
      const Semaphore::Permit turn = co_await mover.AwaitTurn(direction);
      co_await Sleep(1ms);
    }
  };
  const auto compete = [&]() -> Task<> {
    Scope connections;
    for (int i = 0; i < senders; ++i) connections.Spawn(move(Direction::kSend));
    for (int i = 0; i < receivers; ++i) connections.Spawn(move(Direction::kReceive));
    co_await Sleep(1s);
  };
  world.Run(compete());
  return turns;
}

TEST(BulkMover, ACrowdOfReadersLeavesWritersMostTurnsButIsNotStarved) {
  const auto [sent, received] = TurnsOf(400, 20);
  EXPECT_NEAR(sent, 1000, 20);
  EXPECT_NEAR(received, 4000, 20);
}

TEST(BulkMover, ReadersLoseNothingToAFewWriters) { EXPECT_NEAR(TurnsOf(400, 2)[0], 4000, 20); }

}  // namespace
}  // namespace upwell
