// The log is lost while write-back has passed a write whose holders are down.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// With prepared parts, a piece's place in its commit differs from the number on its disk.
class RecoveryHoles : public testing::TestWithParam<std::optional<InParts>> {};

TEST_P(RecoveryHoles, AreMendedFromTheJournalsThatTheRecoverySetAside) {
  Scenario scenario(Scenario::Nodes(5));
  Cluster& cluster = scenario.cluster;
  scenario.world.Run(scenario.testbed.Flush());
  User& user = scenario.AddUser("user");
  const std::vector<Target> rows{{&scenario.array, {{0, 1}, {0, 1}, {0, 2}}},
                                 {&scenario.array, {{0, 1}, {1, 2}, {0, 2}}}};
  auto write = scenario.testbed.witness.Write(*user.client, rows, {}, GetParam());
  ASSERT_TRUE(scenario.Await(Scenario::Start(user, std::move(write))).ok());
  for (Machine* keeper : scenario.Keepers()) cluster.PowerOff(*keeper, 1h);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_losses(); });
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_recoverable(); });

  EXPECT_TRUE(scenario.world.Run(scenario.testbed.RecoverFromLossOfLog()));
  EXPECT_EQ(scenario.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(Writes, RecoveryHoles, testing::Values(std::nullopt, InParts{}));

}  // namespace
}  // namespace upwell::sim
