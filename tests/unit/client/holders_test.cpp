// When a late answer turns a process's reads away from a node.
#include "client/cluster/holders.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

// The node that is asked for a shard of nodes 1 and 2, just after a hedge has overtaken node 1.
NodeId AskedAfterAHedge(Duration since_last_answer) {
  pb::ClusterMap message;
  pb::ClusterMap::Shard& shard = *message.add_shards();
  for (const std::uint32_t id : {1, 2}) {
    message.add_nodes()->set_id(id);
    shard.add_members(id);
    shard.add_nodes(id);
    shard.add_roles(pb::ROLE_SERVING);
  }
  const MonotonicTime now(1h);
  Holders holders;
  holders.NoteAnswer(NodeId{1}, 0, 1ms, now - since_last_answer);
  holders.NoteLate(NodeId{1}, now);
  return holders.Choose(*ClusterMap::Decode(message), {}, {}, ShardId{0}, {}, false, {}, now)->node;
}

TEST(Holders, ASilentNodeIsPassedOver) { EXPECT_EQ(AskedAfterAHedge(100ms), NodeId{2}); }

TEST(Holders, OneLateRequestLeavesTheReadersWithANodeThatAnswersOthers) {
  EXPECT_EQ(AskedAfterAHedge(1ms), NodeId{1});
}

}  // namespace
}  // namespace upwell
