#include "api/socket_budget.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

TEST(SocketBudget, LeavesTheProgramAThirdAndEachLoopRoomForAllNodes) {
  for (std::size_t nodes = 0; nodes <= 320; ++nodes) {
    for (const std::size_t io_threads : {1, 4, 256}) {
      const SocketBudget budget = DivideFiles(1024, 1, nodes, io_threads);
      EXPECT_LE((budget.lanes + budget.io_threads) * budget.connections_each, 1024 * 2 / 3);
      EXPECT_GT(budget.connections_each, nodes);
      EXPECT_GE(std::min(budget.lanes, budget.io_threads), 1);
    }
  }
}

TEST(SocketBudget, TakesNothingAwayWhereFilesArePlenty) {
  EXPECT_EQ(DivideFiles(1024, 1, 48, 1).lanes, kMaxClientLanes);
  EXPECT_EQ(DivideFiles(8192, 1, 256, 1).lanes, kMaxClientLanes);
  EXPECT_EQ(DivideFiles(SIZE_MAX, 3, 256, 32).io_threads, 32);
}

}  // namespace
}  // namespace upwell
