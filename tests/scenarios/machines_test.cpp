// Clusters in which several nodes share a machine.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// Restarts every node, on the machine that its letter names.
void Rehouse(Scenario& scenario, std::string_view machines) {
  for (Machine& node : scenario.cluster.machines) {
    node.shared_name = machines.substr(node.index, 1);
    scenario.cluster.Kill(node, 0s);
    scenario.AwaitWhole();
  }
}

ClusterStatus StatusOf(Scenario& scenario) {
  return *scenario.world.Run(GetStatus(scenario.testbed.client));
}

TEST(Machines, NodesThatShareOneAreNeverAShardsOnlyKeepers) {
  Scenario scenario(Scenario::Nodes(6));
  Rehouse(scenario, "aaabbb");
  scenario.cluster.Kill(scenario.cluster.machines[3], 1h);
  scenario.world.RunFor(5s);
  for (int row = 0; row < 5; ++row) {
    for (int column = 0; column < 8; ++column) {
      const std::vector<Machine*> keepers = scenario.Keepers(row, column);
      ASSERT_EQ(keepers.size(), 2);
      EXPECT_NE(keepers[0]->shared_name, keepers[1]->shared_name);
    }
  }
  EXPECT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.whole_step)).ok());
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Machines, StatusCountsAShardAsMovingUntilTwoNodesHoldIt) {
  Scenario scenario(Scenario::Nodes(3));
  scenario.cluster.Kill(scenario.cluster.machines[2], 4s);
  scenario.world.RunFor(4s);
  int moving = 0;
  for (const Duration end = scenario.world.now() + 1s; scenario.world.now() < end;) {
    const ClusterStatus status = StatusOf(scenario);
    int held = 0;
    for (const NodeStatus& node : status.nodes) held += node.shards_held;
    ASSERT_LE(held - 2 * status.shards, status.shards_moving);
    moving += status.shards_moving;
  }
  EXPECT_GT(moving, 0);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Machines, WithOneOfTwoDownWritesWaitUntilItsNodesAreDrained) {
  Scenario scenario(Scenario::Nodes(4));
  Rehouse(scenario, "aabb");
  User& user = scenario.AddUser("user", {.timeout = 3s});
  const std::array lost{&scenario.cluster.machines[2], &scenario.cluster.machines[3]};
  for (Machine* node : lost) {
    node->dead = true;
    scenario.cluster.PowerOff(*node, {});
  }
  scenario.world.RunFor(30s);
  EXPECT_EQ(StatusOf(scenario).shards_on_one_machine, 4);
  EXPECT_TRUE(scenario.Await(scenario.Read(user, scenario.whole_step)).ok());
  const Status refused = scenario.Await(scenario.Write(user, scenario.whole_step));
  EXPECT_EQ(refused.code(), Code::kUnavailable) << refused.message();

  for (Machine* node : lost) scenario.world.Run(scenario.testbed.Drain(*node));
  EXPECT_TRUE(scenario.Await(scenario.Write(user, scenario.whole_step)).ok());
  EXPECT_EQ(StatusOf(scenario).shards_on_one_machine, 0);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Machines, ARebalanceDoesNotBeginOnOneWhileAnotherIsExpected) {
  World world;
  Testbed testbed(world, {.node = Scenario::Nodes(3), .nodes_in_pairs = true});
  Process& alone = *testbed.cluster.machines[0].process;
  alone.Pause();
  world.RunFor(3s);
  pb::AdminRequest request;
  request.set_rebalance(true);
  const Status refused = world.Run(Administer(testbed.client, request)).status();
  EXPECT_NE(refused.message().find("only one machine has joined"), std::string::npos);
  alone.Resume();
  world.Run(testbed.AwaitWhole());
}

}  // namespace
}  // namespace upwell::sim
