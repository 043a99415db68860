// Upgrades across a level of the log, and nodes whose states differ.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class Upgrade : public testing::Test {
 protected:
  Upgrade() {
    cluster_.log.on_append = [this, usual = cluster_.log.on_append](const std::string& bytes) {
      usual(bytes);
      last_checksum_ = Checksum(bytes);
      ASSERT_TRUE(last_batch_.ParseFromString(bytes));
      EXPECT_EQ(last_batch_.state_hash() != 0, last_batch_.records(0).has_checkpoint());
    };
  }

  Level LevelAfterAWhile() {
    scenario_.world.RunFor(5s);
    return Level{last_batch_.format()};
  }

  void Restart(Machine& machine) {
    machine.stop.Set(true);
    scenario_.AwaitWhole();
  }

  Scenario scenario_{Scenario::Nodes(4)};
  Cluster& cluster_ = scenario_.cluster;
  pb::Batch last_batch_;
  std::uint64_t last_checksum_ = 0;
};

TEST_F(Upgrade, RollsUnderLoadWithNoFailureAndThenShutsOutTheOldRelease) {
  User& user = scenario_.AddUser("user");
  int rounds = 0;
  const auto work = [&]() -> Task<Status> {
    Witness& witness = scenario_.testbed.witness;
    for (;; ++rounds) {
      UPWELL_CO_TRY(
          co_await witness.Write(*user.client, {{&scenario_.array, scenario_.whole_step}}));
      UPWELL_CO_TRY(co_await witness.Read(*user.client, user.handle, {scenario_.whole_step}));
      co_await Sleep(50ms);
    }
  };
  const Future<Status> failure = Scenario::Start(user, work());
  cluster_.node_options().release = ThisRelease();
  for (Machine& machine : cluster_.machines) {
    EXPECT_EQ(LevelAfterAWhile(), kNewestLevel);
    Restart(machine);
  }
  const int rounds_before = rounds;
  EXPECT_EQ(LevelAfterAWhile(), ThisRelease().level);
  EXPECT_GT(rounds, rounds_before);

  cluster_.node_options().release = {};
  Machine& downgraded = cluster_.machines.back();
  downgraded.stop.Set(true);
  EXPECT_EQ(LevelAfterAWhile(), ThisRelease().level);
  EXPECT_NE(downgraded.last_exit.message().find("upgrade Upwell"), std::string::npos);
  cluster_.node_options().release = ThisRelease();
  scenario_.AwaitWhole();
  EXPECT_FALSE(failure.ready()) << failure.value().message();
  user.process.Kill();
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(Upgrade, CanBeUndoneWhileANodeThatIsDownHoldsTheLevel) {
  Machine& last = cluster_.machines.back();
  cluster_.node_options().release = ThisRelease();
  for (Machine& machine : cluster_.machines) {
    if (&machine != &last) Restart(machine);
  }
  cluster_.Kill(last, 10s);
  EXPECT_EQ(LevelAfterAWhile(), kNewestLevel);
  cluster_.node_options().release = {};
  scenario_.AwaitWhole();
  for (Machine& machine : cluster_.machines) Restart(machine);
  EXPECT_EQ(LevelAfterAWhile(), kNewestLevel);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(Upgrade, NodesStopAtAHashThatIsNotTheirsUntilToldToTrustThemselves) {
  scenario_.world.Run(scenario_.testbed.Flush());
  scenario_.AwaitRecord(&pb::Record::has_horizon);
  pb::Batch wrong;
  wrong.set_format(last_batch_.format());
  wrong.set_previous_checksum(last_checksum_);
  wrong.set_state_hash(1);
  wrong.add_records()->set_checkpoint(true);
  const std::uint64_t number = cluster_.log.last_batch() + 1;
  ASSERT_TRUE(*scenario_.world.Run(cluster_.log.Append(number, wrong.SerializeAsString())));
  scenario_.world.RunFor(10s);
  EXPECT_EQ(cluster_.log.last_batch(), number);
  for (const Machine& machine : cluster_.machines) {
    EXPECT_NE(machine.last_exit.message().find("state differs"), std::string::npos);
  }
  cluster_.node_options().ignore_hashes_through = number;
  EXPECT_EQ(scenario_.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
