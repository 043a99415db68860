#include "client/cluster/sentries.h"

#include "unit/client/scripted_cluster.h"

namespace upwell {
namespace {

using SentriesTest = ScriptedCluster;

TEST_F(SentriesTest, ANodeDoesNotConfirmItselfWhenGroupsAreNumberedAnew) {
  const auto number_groups_from = [&](std::uint32_t first) {
    for (pb::ClusterMap::Node& listed : *map_.mutable_nodes()) listed.set_pause_group(first++);
    map_.set_version(map_.version() + 1);
    ASSERT_TRUE(world_.Run(client_->RefreshMap()).ok());
  };
  pb::ReadResponse answer;
  answer.mutable_word()->set_settled_at(5);
  number_groups_from(2);
  Confirmation confirmation(client_->sentries());
  confirmation.Hear(NodeId{1}, answer);
  number_groups_from(1);
  EXPECT_FALSE(world_.Run(confirmation.Confirms(NodeId{1}, Version{5}, 1s)));
  EXPECT_TRUE(world_.Run(confirmation.Confirms(NodeId{2}, Version{5}, 1s)));
}

}  // namespace
}  // namespace upwell
