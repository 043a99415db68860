// Stops that somebody meant: of a node, of a drain's command, and of a client's process.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

TEST(PlannedStop, ACommitterHandsOverBeforeItGoesSoNoWriteWaitsForAnElection) {
  Scenario scenario(Scenario::Nodes(5));
  User& writer = scenario.AddUser("writer");
  for (int stop = 0; stop < 5; ++stop) {
    Machine& committer = scenario.Committer();
    const std::int64_t runs = committer.runs;
    committer.stop.Set(true);
    while (committer.runs == runs) {
      const Duration began = scenario.world.now();
      ASSERT_TRUE(scenario.Await(scenario.Write(writer, scenario.whole_step)).ok());
      ASSERT_LT(scenario.world.now() - began, 100ms);
    }
    scenario.AwaitWhole();
  }
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(PlannedStop, ADrainEndsWithoutItsCommandAndAcrossAChangeOfCommitter) {
  Scenario scenario(Scenario::Nodes(5));
  Machine& committer = scenario.Committer();
  Machine& leaver = scenario.cluster.machines[committer.index == 0 ? 1 : 0];
  scenario.testbed.WillDrain(leaver);
  User& admin = scenario.AddUser("admin");
  pb::AdminRequest request;
  request.set_drain(leaver.index + 1);
  const auto drain = [&]() -> Task<Status> {
    co_return (co_await Administer(*admin.client, request)).status();
  };
  Scenario::Start(admin, drain());
  scenario.AwaitRecord(&pb::Record::has_drain);
  admin.process.Kill();
  scenario.cluster.Kill(committer, 1s);
  scenario.world.RunFor(30s);
  EXPECT_TRUE(leaver.drained);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(PlannedStop, AClientThatIsSuspendedPastItsTimeoutFinishesItsCalls) {
  Scenario scenario(Scenario::Nodes(4));
  User& user = scenario.AddUser("user", {.timeout = 3s});
  for (Duration head_start{}; head_start < 10ms; head_start += 500us) {
    const std::array calls = {scenario.Write(user, scenario.whole_step),
                              scenario.Read(user, scenario.whole_step)};
    scenario.world.RunFor(head_start);
    user.process.Pause();
    scenario.world.RunFor(4s);
    user.process.Resume();
    for (const Future<Status>& call : calls) ASSERT_EQ(scenario.Await(call).message(), "");
  }
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
