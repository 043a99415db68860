// A cluster that 0.4.0 founded with leases, while it is upgraded.
#include <gtest/gtest.h>

#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

constexpr int kNodes = 4;
constexpr Duration kLease = 2s;

NodeOptions OldNodes() {
  NodeOptions options = Scenario::Nodes(kNodes);
  options.release = {.level = Level::kRelease04};
  return options;
}

pb::Batch FoundedWithLeases() {
  pb::Batch batch;
  batch.set_format(Raw(Level::kRelease04));
  pb::Found& found = *batch.add_records()->mutable_found();
  found.set_cluster_id(1);
  found.set_shard_count(kNodes);
  found.set_founders(kNodes);
  found.set_lease_ns(kLease.count());
  return batch;
}

class OldLeases : public testing::Test {
 protected:
  void UpgradeAll() {
    scenario_.cluster.node_options().release = {};
    for (Machine& machine : scenario_.cluster.machines) {
      machine.stop.Set(true);
      scenario_.AwaitWhole();
      world_.RunFor(5s);
    }
  }

  // The simulator's old nodes never say that their leases have ended.
  Duration TimeEdit() {
    const Duration began = world_.now();
    const Transaction change{
        .edits = {edit::SetAttributes{.array = scenario_.array.id, .set = {{"title", "1"}}}}};
    EXPECT_TRUE(world_.Run(Commit(scenario_.testbed.client, change)).ok());
    return world_.now() - began;
  }

  Duration TimeFromExpelledToGone() {
    Machine* victim = &scenario_.cluster.machines.front();
    if (victim == &scenario_.Committer()) victim = &scenario_.cluster.machines.back();
    scenario_.cluster.Kill(*victim, 20s);
    scenario_.AwaitRecord(&pb::Record::has_expel);
    const Duration began = world_.now();
    scenario_.AwaitRecord(&pb::Record::has_gone);
    const Duration taken = world_.now() - began;
    scenario_.AwaitWhole();
    return taken;
  }

  const pb::Batch first_batch_ = FoundedWithLeases();
  Scenario scenario_{OldNodes(), 1, Scenario::Tiles(), &first_batch_};
  World& world_ = scenario_.world;
};

TEST_F(OldLeases, DelayAnEditUntilTheLastNodeIsUpgraded) {
  EXPECT_GT(TimeEdit(), kLease);
  UpgradeAll();
  EXPECT_LT(TimeEdit(), kLease / 2);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(OldLeases, KeepADeadNodesShardsUntilTheLastNodeIsUpgraded) {
  EXPECT_GT(TimeFromExpelledToGone(), kLease);
  UpgradeAll();
  EXPECT_LT(TimeFromExpelledToGone(), kLease / 2);
  EXPECT_EQ(scenario_.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
