// A full stop of a cluster in which several machines have died, and nobody has drained them.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"
#include "sim/cluster/start_in_doubt.h"

namespace upwell::sim {
namespace {

class LongGone : public testing::Test {
 protected:
  LongGone() {
    for (const int dead : {3, 4}) {
      cluster_.machines[dead].dead = true;
      cluster_.PowerOff(cluster_.machines[dead], 1ms);
      scenario_.world.RunFor(20s);
    }
    EXPECT_TRUE(Write().ok());
  }

  Status Write() { return scenario_.Await(scenario_.Write(user_, scenario_.whole_step)); }

  void PowerCut() {
    for (Machine& machine : cluster_.machines) {
      if (!std::exchange(machine.dead, true)) cluster_.PowerOff(machine, 1ms);
    }
    scenario_.world.RunFor(1s);
  }

  // Gives whether the log then grows.
  bool Boot(std::initializer_list<int> machines) {
    const std::uint64_t end = cluster_.log.last_batch();
    for (const int machine : machines) cluster_.machines[machine].dead = false;
    cluster_.StartAll();
    scenario_.world.RunFor(5s);
    return cluster_.log.last_batch() > end;
  }

  Scenario scenario_{Scenario::Nodes(5)};
  Cluster& cluster_ = scenario_.cluster;
  User& user_ = scenario_.AddUser("user");
};

TEST_F(LongGone, NoStartWaitsForThemEvenIfOneMoreStaysAway) {
  for (int round = 0; round < 2; ++round) {
    PowerCut();
    ASSERT_TRUE(Boot({0, 1}));
  }
  EXPECT_TRUE(Write().ok());
}

TEST_F(LongGone, TheArchiveMustSpeakInTheirPlace) {
  PowerCut();
  cluster_.archive.conditions.away = true;
  EXPECT_FALSE(Boot({0, 1, 2}));
  cluster_.archive.conditions.away = false;
  EXPECT_TRUE(Write().ok());
}

TEST_F(LongGone, ThoseThatHaveReturnedAreWaitedForAgain) {
  Boot({3, 4});
  PowerCut();
  EXPECT_FALSE(Boot({0, 1, 2}));
  EXPECT_TRUE(Boot({3}));
}

TEST_F(LongGone, ALogFromBeforeTheirReturnIsNotServed) {
  PowerCut();
  const SimLogStore::Contents before = cluster_.log.Copy();
  Boot({0, 1, 3, 4});
  ASSERT_TRUE(Write().ok());
  PowerCut();
  cluster_.log.Restore(before);
  EXPECT_FALSE(Boot({2}));
  EXPECT_FALSE(Boot({0}));
}

TEST(SimulatedOperator, VouchesOnlyForAStartThatWaitsForDisksInDoubt) {
  Scenario scenario(Scenario::Nodes(3));
  Cluster& cluster = scenario.cluster;
  World& world = scenario.world;
  const auto batch = [&] {
    world.RunFor(20s);
    return world.Run(BatchInDoubt(cluster, world.runtime()));
  };
  EXPECT_EQ(batch(), std::nullopt);
  cluster.archive.conditions.away = cluster.log.conditions.away = true;
  for (Machine& machine : cluster.machines) cluster.PowerOff(machine, 1s);
  for (const std::size_t wiped : {1, 2}) cluster.machines[wiped].disk.Restore({});
  EXPECT_EQ(batch(), std::nullopt) << "they wait for etcd";
  cluster.log.conditions.away = false;
  const std::uint64_t end = cluster.log.last_batch();
  ASSERT_EQ(batch(), end);

  cluster.node_options().trust_log_through = end;
  cluster.Kill(cluster.machines[0], 0s);
  EXPECT_EQ(batch(), std::nullopt);
  EXPECT_GT(cluster.log.last_batch(), end);
}

}  // namespace
}  // namespace upwell::sim
