// A flush after which the nodes' disks are thrown away.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

void SetClosed(Scenario& scenario, bool closed) {
  pb::AdminRequest request;
  request.set_closed(closed);
  while (!scenario.world.Run(Administer(scenario.testbed.client, request))->done) {
  }
}

TEST(LastFlush, NoWriteIsAcknowledgedAfterItThoughTheCommitterChanges) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  SetClosed(scenario, true);
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).code(), Code::kUnavailable);
  scenario.cluster.Kill(scenario.Committer(), 1s);
  scenario.world.RunFor(10s);
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).code(), Code::kUnavailable);
  EXPECT_TRUE(scenario.Await(scenario.Read(user, scenario.whole_step)).ok());

  SetClosed(scenario, false);
  EXPECT_TRUE(scenario.Await(scenario.Write(user, scenario.whole_step)).ok());
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
