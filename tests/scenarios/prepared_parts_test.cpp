// What may happen between a part's staging and its commit.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

// Two parts that overlap, whose commit waits for `meanwhile`.
Status CommitAfter(Scenario& scenario, const std::function<void()>& meanwhile) {
  User& writer = scenario.AddUser("writer");
  scenario.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
  const std::vector<Target> targets{{&scenario.array, scenario.whole_step},
                                    {&scenario.array, scenario.one_chunk}};
  const Future<Status> write = Scenario::Start(
      writer, scenario.testbed.witness.Write(*writer.client, targets, {}, InParts{}));
  scenario.AwaitHeld();
  meanwhile();
  scenario.Release();
  return scenario.Await(write);
}

TEST(PreparedParts, CommitAfterTheirNodesHaveHandedOver) {
  NodeOptions options = Scenario::Nodes(5);
  options.write_window = 60s;
  Scenario scenario(options);
  const Status status = CommitAfter(scenario, [&] {
    Machine& keeper = *scenario.Keepers().front();
    if (&keeper != &scenario.Committer()) scenario.world.Run(scenario.testbed.Drain(keeper));
    Machine& other = *scenario.Keepers().back();
    if (&other != &scenario.Committer()) scenario.world.Run(scenario.testbed.Drain(other));
    scenario.AwaitWhole();
  });
  EXPECT_TRUE(status.ok()) << status.message();
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(PreparedParts, AreRefusedOnceTheHorizonHasPassedThem) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 2s;
  Scenario scenario(options);
  const Status status = CommitAfter(scenario, [&] { scenario.world.RunFor(8s); });
  EXPECT_EQ(status.code(), Code::kTimedOut) << status.message();
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
