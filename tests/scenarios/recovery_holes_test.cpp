// The log is lost while write-back has passed a write whose holders are down.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

TEST(RecoveryHoles, AreMendedFromTheJournalsThatTheRecoverySetAside) {
  Scenario scenario(Scenario::Nodes(5));
  Cluster& cluster = scenario.cluster;
  scenario.world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.one_chunk)).ok());
  for (Machine* keeper : scenario.Keepers()) cluster.PowerOff(*keeper, 1h);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_losses(); });
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_recoverable(); });

  EXPECT_TRUE(scenario.world.Run(scenario.testbed.RecoverFromLossOfLog()));
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
