// A shard's two copies stay as far apart as the nodes that are up allow, and `status` says if not.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "recovery/recovery.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class Racks : public testing::Test {
 protected:
  // Restarts the nodes one at a time. Each letter is one node's rack, or its kernel.
  void Rename(std::string Machine::* field, std::string_view names) {
    for (Machine& node : scenario.cluster.machines) {
      node.*field = names.substr(node.index, 1);
      scenario.cluster.Kill(node, 0s);
      scenario.AwaitWhole();
    }
    scenario.world.RunFor(5s);
  }

  int TilesWithOne(std::string Machine::* field) {
    int count = 0;
    for (int tile = 0; tile < 40; ++tile) {
      const std::vector<Machine*> keepers = scenario.Keepers(tile / 8, tile % 8);
      count += keepers.at(0)->*field == keepers.at(1)->*field ? 1 : 0;
    }
    return count;
  }

  void Stop(std::initializer_list<int> nodes) {
    for (const int node : nodes) {
      scenario.cluster.machines[node].dead = true;
      scenario.cluster.Kill(scenario.cluster.machines[node], 0s);
    }
    scenario.world.RunFor(10s);
  }

  void Start(std::initializer_list<int> nodes) {
    for (const int node : nodes) scenario.cluster.machines[node].dead = false;
    scenario.cluster.StartAll();
    scenario.world.RunFor(10s);
  }

  int ShardsInOneRack() {
    return scenario.world.Run(GetStatus(scenario.testbed.client))->shards_in_one_rack;
  }

  static constexpr int kShards = 30;
  Scenario scenario{[] {
    NodeOptions options = Scenario::Nodes(6);
    options.shards = kShards;
    return options;
  }()};
};

TEST_F(Racks, ThatAreNamedOrChangedLaterMoveCopiesApart) {
  for (const char* racks : {"abcabc", "aabbcc"}) {
    Rename(&Machine::rack, racks);
    EXPECT_EQ(TilesWithOne(&Machine::rack), 0) << racks;
    EXPECT_EQ(ShardsInOneRack(), 0) << racks;
  }
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_F(Racks, StandInsLeaveTheirPartnersRackOnceAnotherIsUp) {
  Rename(&Machine::rack, "abcabc");
  Stop({0, 3});
  Stop({2, 5});
  EXPECT_EQ(ShardsInOneRack(), kShards);
  Start({2, 3, 5});
  EXPECT_EQ(TilesWithOne(&Machine::rack), 0);
  EXPECT_EQ(ShardsInOneRack(), 0);
  Start({0});
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_F(Racks, OneThatHoldsTheWholeClusterIsNoRisk) {
  Rename(&Machine::rack, "aaaaaa");
  EXPECT_EQ(ShardsInOneRack(), 0);
}

TEST_F(Racks, ContainersOfOneHostCountAsOneMachine) {
  for (Machine& node : scenario.cluster.machines) node.shared_name = node.host;
  Rename(&Machine::boot_id, "xxxyyy");
  EXPECT_EQ(TilesWithOne(&Machine::boot_id), 0);
  EXPECT_EQ(ShardsInOneRack(), 0);
  User& user = scenario.AddUser("user");
  Stop({3, 4, 5});
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.one_chunk)).code(), Code::kUnavailable);
  Start({3});
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  Start({4, 5});
  EXPECT_EQ(scenario.Finish(), "");
}

// It keeps its directory and its name.
class MovedContainer : public Racks {
 protected:
  void Deploy(std::string_view hosts) {
    for (Machine& node : scenario.cluster.machines) node.shared_name = node.host;
    Rename(&Machine::boot_id, hosts);
  }
  void Move(int node, std::string host) {
    Stop({node});
    scenario.cluster.machines[node].boot_id = std::move(host);
    Start({node});
  }
  Status Write() { return scenario.Await(scenario.Write(user, scenario.one_chunk)); }

  User& user = scenario.AddUser("user");
};

TEST_F(MovedContainer, LeavesItsOldHostCountedWhileOthersRunThere) {
  Deploy("xxxyyy");
  Move(2, "y");
  EXPECT_EQ(TilesWithOne(&Machine::boot_id), 0);
  Stop({0, 1});
  EXPECT_EQ(Write().code(), Code::kUnavailable);
  Start({0, 1});
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_F(MovedContainer, LeavesItsOldHostCountedWhileThatIsDown) {
  Deploy("xxxyyy");
  Stop({0, 1, 2});
  Move(2, "y");
  for (std::int64_t tile = 0; tile < 40; ++tile) {
    const Box box{{0, 1}, {tile / 8 * 2, tile / 8 * 2 + 2}, {tile % 8 * 2, tile % 8 * 2 + 2}};
    ASSERT_EQ(scenario.Await(scenario.Write(user, box)).code(), Code::kUnavailable) << tile;
  }
  Start({0});
  EXPECT_EQ(Write().message(), "");
}

TEST_F(MovedContainer, GivesAClusterOfOneHostASecond) {
  Deploy("xxxxxx");
  Move(4, "y");
  Move(5, "y");
  EXPECT_EQ(TilesWithOne(&Machine::boot_id), 0);
  Stop({0, 1, 2, 3});
  EXPECT_EQ(Write().code(), Code::kUnavailable);
}

TEST_F(MovedContainer, IsTheOnlyOneOnTheSecondHost) {
  Deploy("xxxxxx");
  EXPECT_TRUE(scenario.world.Run(GetStatus(scenario.testbed.client))->on_one_host);
  Move(5, "y");
  EXPECT_EQ(TilesWithOne(&Machine::boot_id), 0);
  EXPECT_FALSE(scenario.world.Run(GetStatus(scenario.testbed.client))->on_one_host);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_F(MovedContainer, ANewOneThatComesFirstAfterARebootMakesNoSecondHost) {
  Deploy("xxxxxx");
  Stop({0, 1, 2, 3, 4, 5});
  Machine& added = scenario.cluster.AddMachine();
  added.shared_name = added.host;
  for (Machine& node : scenario.cluster.machines) node.boot_id = "y";
  scenario.cluster.node_options().trust_log_through = scenario.cluster.log.last_batch();
  scenario.cluster.Kill(added, 0s);
  scenario.AwaitRecord(&pb::Record::has_register_member);
  Start({0, 1, 2, 3, 4});
  EXPECT_EQ(Write().message(), "");
}

TEST_F(MovedContainer, ARecoveryForgetsNoHost) {
  Deploy("xxxyyy");
  World& world = scenario.world;
  world.Run(scenario.testbed.Flush());
  Stop({0, 1, 2, 3, 4, 5});
  Cluster& cluster = scenario.cluster;
  cluster.log.Restore({});
  cluster.has_pulsed = false;
  ASSERT_TRUE(world.Run(RecoverLog(world.runtime(), cluster.log, cluster.archive)).ok());
  Start({0, 1, 2});
  User& later = scenario.AddUser("later");
  EXPECT_EQ(scenario.Await(scenario.Write(later, scenario.one_chunk)).code(), Code::kUnavailable);
  Start({3});
  EXPECT_EQ(scenario.Await(scenario.Write(later, scenario.one_chunk)).message(), "");
}

TEST_F(Racks, ContainersOfOneHostGiveOneBookmark) {
  Rename(&Machine::boot_id, "xxyyzz");
  User& user = scenario.AddUser("user");
  scenario.cluster.archive.conditions.away = true;
  Stop({4, 5});
  EXPECT_FALSE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
  Start({4});
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.one_chunk)).message(), "");
}

TEST_F(Racks, AContainerThatStaysDownAfterRebootsIsNoSecondHost) {
  Rename(&Machine::boot_id, "xxxxxx");
  User& user = scenario.AddUser("user");
  for (const char* kernel : {"y", "z"}) {
    Stop({0, 1, 2, 3, 4, 5});
    for (Machine& node : scenario.cluster.machines) node.boot_id = kernel;
    Start({0, 1, 2, 3, 4});
    EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  }
}

}  // namespace
}  // namespace upwell::sim
