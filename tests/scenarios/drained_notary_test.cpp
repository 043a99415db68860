// A node that is drained stays until no panel of notaries needs its word.
#include <gtest/gtest.h>

#include "scenarios/court.h"

namespace upwell::sim {
namespace {

class DrainedNotaries : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, DrainedNotaries, EachPanel());

// All seats but one are drained. Only they can say that their notaries have ended, and that counts
// only after some seconds.
TEST_P(DrainedNotaries, LeaveNothingToWaitForJustAfterAReboot) {
  Scenario scenario(Scenario::WithSpareNotaries(Scenario::Nodes(5 + GetParam()), GetParam()));
  User& user = scenario.AddUser("user");
  const std::vector<Machine*> seated = scenario.Notaries();
  ASSERT_EQ(seated.size(), 3 + GetParam());
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Reboot(machine, 10ms);
  scenario.AwaitWhole();
  for (Machine* machine : std::span(seated).subspan(1))
    scenario.world.Run(scenario.testbed.Drain(*machine));
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
