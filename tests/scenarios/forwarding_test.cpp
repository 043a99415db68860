// Writes that go through another node, and those that many ranks commit together.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/forward_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

Duration TimeWrite(Scenario& scenario, User& user, const Box& box) {
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Await(scenario.Write(user, box)).message(), "");
  return scenario.world.now() - began;
}

TEST(Forwarding, AWriterInACrowdSendsItsCellsOnce) {
  Scenario scenario(Scenario::Nodes(9));
  User& rank = scenario.AddUser("rank");
  rank.client->NoteCrowded(true);
  int stages = 0;
  scenario.Hold([&](const Message& m) {
    stages += m.from == "rank" && m.Calls<StageMethod>() ? 1 : 0;
    return false;
  });
  TimeWrite(scenario, rank, scenario.whole_step);
  EXPECT_EQ(stages, 1);
  TimeWrite(scenario, rank, scenario.whole_step);  // It has heard that it is alone.
  EXPECT_EQ(stages, 1 + 9);
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

class OneNodeIsOutOfReach : public testing::TestWithParam<std::tuple<int, bool>> {};

// The committer is among them.
TEST_P(OneNodeIsOutOfReach, AndWritesAreAtMostThreeSecondsLate) {
  const auto [node, crowded] = GetParam();
  Scenario scenario(Scenario::Nodes(4));
  User& rank = scenario.AddUser("rank");
  TimeWrite(scenario, rank, scenario.whole_step);
  scenario.world.network().Cut("rank", std::next(scenario.cluster.machines.begin(), node)->host);
  rank.client->NoteCrowded(crowded);
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 3s);
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 3s);  // Now it goes direct.
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 200ms);
  scenario.world.network().HealAll();
  EXPECT_EQ(scenario.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(Forwarding, OneNodeIsOutOfReach,
                         testing::Combine(testing::Range(0, 4), testing::Bool()));

TEST(Forwarding, AWriterGoesDirectIfTheNodesCannotForward) {
  Scenario scenario(Scenario::Nodes(4));
  User& rank = scenario.AddUser("rank");
  rank.client->NoteCrowded(true);
  scenario.Hold([](const Message& m) { return m.Calls<ForwardedStageMethod>(); });
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 3s);
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Collective, CommitsOnceThoughTheCommitterDiesWhileARankIsLate) {
  Scenario scenario(Scenario::Nodes(5));
  User& ranks = scenario.AddUser("ranks");
  const std::vector<Target> targets{{&scenario.array, scenario.whole_step},
                                    {&scenario.array, scenario.one_chunk}};
  const Future<Status> write = Scenario::Start(
      ranks, scenario.testbed.witness.Write(*ranks.client, targets, {},
                                            InParts{.pause = 1s, .collective = true}));
  scenario.world.RunFor(500ms);
  scenario.cluster.Kill(scenario.Committer(), 3s);
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
