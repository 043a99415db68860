// Which holder a reader asks, by the advice and the answers that its process has had.
#include "client/cluster/holders.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

// The node that is asked for a shard of nodes 1 and 2, just after a hedge has overtaken node 1.
NodeId AskedAfterAHedge(Duration since_last_answer, Duration late_for = 25ms,
                        Holders::Disk disk = Holders::Disk::kUnknown) {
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
  holders.NoteAnswer(NodeId{1}, 0, 1ms, {}, now - since_last_answer);
  holders.NoteDisk(NodeId{1}, disk, now);
  holders.NoteOvertaken(NodeId{1}, now - late_for, now);
  return holders.Choose(*ClusterMap::Decode(message), {}, {}, ShardId{0}, {}, {}, now)->node;
}

TEST(Holders, ASilentNodeIsPassedOver) { EXPECT_EQ(AskedAfterAHedge(100ms), NodeId{2}); }

TEST(Holders, OneLateRequestLeavesTheReadersWithANodeThatAnswersOthers) {
  EXPECT_EQ(AskedAfterAHedge(1ms), NodeId{1});
}

TEST(Holders, ATimelyAnswerWhileARequestIsLateSpeaksForTheNodeUnlessItsDiskIsBad) {
  EXPECT_EQ(AskedAfterAHedge(100ms, 200ms), NodeId{1});
  EXPECT_EQ(AskedAfterAHedge(100ms, 200ms, Holders::Disk::kBad), NodeId{2});
}

TEST(Holders, ANodeHearsOfItsOwnLatenessButNotOfAHandshakeOrALoad) {
  const MonotonicTime now(1h);
  Holders holders;
  const auto is_late_after = [&](Duration waited, Duration loading) {
    for (int i = 0; i < 16; ++i) holders.NoteAnswer(NodeId{2}, 0, 10ms, {}, now);
    holders.NoteAnswer(NodeId{1}, 0, waited, loading, now);
    return holders.WasLate(NodeId{1}, now);
  };
  EXPECT_FALSE(is_late_after(200ms, 0ms));
  EXPECT_FALSE(is_late_after(200ms, 190ms));
  EXPECT_FALSE(is_late_after(20ms, 0ms));
  EXPECT_TRUE(is_late_after(200ms, 1ms));
  EXPECT_TRUE(is_late_after(200ms, 0ms));
  for (std::uint32_t i = 0; i < 64; ++i) holders.NoteAnswer(NodeId{i % 4}, 0, 200ms, {}, now);
  EXPECT_FALSE(holders.WasLate(NodeId{1}, now)) << "all are slow, so the cause is the reader's";
}

// Eighteen nodes, of which the first two are the members of the only shard.
class HoldersTest : public testing::Test {
 protected:
  HoldersTest() {
    pb::ClusterMap message;
    pb::ClusterMap::Shard& shard = *message.add_shards();
    for (std::uint32_t id = 1; id <= 18; ++id) {
      message.add_nodes()->set_id(id);
      message.mutable_nodes()->rbegin()->set_state(pb::ClusterMap::NODE_UP);
      if (id > 2) continue;
      shard.add_members(id);
      shard.add_nodes(id);
      shard.add_roles(pb::ROLE_SERVING);
    }
    map_ = *ClusterMap::Decode(message);
  }

  static ChunkKey Chunk(std::uint32_t step, std::uint32_t variable = 0) {
    ChunkKey chunk{ArrayId{1}, step};
    chunk.tile[0] = variable;
    return chunk;
  }
  void Advise(const ChunkKey& chunk, std::uint32_t width, bool crowded = false) {
    pb::Spread advice;
    advice.set_width(width);
    advice.set_crowded(crowded);
    for (std::uint64_t reader = 1; reader <= 1000; ++reader)
      holders_.NoteAdvice(layout_, chunk, advice, ReaderId{reader}, now_);
  }
  // The nodes that a thousand readers ask.
  std::set<NodeId> Asked(const ChunkKey& chunk) {
    std::set<NodeId> nodes;
    for (std::uint64_t reader = 1; reader <= 1000; ++reader) {
      nodes.insert(holders_.Choose(map_, {}, layout_, {}, chunk, ReaderId{reader}, now_)->node);
    }
    return nodes;
  }
  int StepsShed() {
    int shed = 0;
    for (std::uint32_t step = 0; step < 200; ++step) {
      const std::set<NodeId> nodes = Asked(Chunk(step));
      EXPECT_EQ(nodes.size(), 1) << "a chunk would be needed on two nodes";
      shed += nodes.contains(NodeId{2}) ? 1 : 0;
    }
    return shed;
  }

  ClusterMap map_;
  Layout layout_;
  Holders holders_;
  const MonotonicTime now_{1h};
};

TEST_F(HoldersTest, AnOwnerShedsWholeStepsToAMemberThatIsLessBusy) {
  Advise(Chunk(0), 1);
  holders_.NoteAnswer(NodeId{1}, 0.5, 1ms, {}, now_);
  EXPECT_NEAR(StepsShed(), 100, 20);
  holders_.NoteAnswer(NodeId{2}, 0.5, 1ms, {}, now_);
  EXPECT_EQ(StepsShed(), 0);
}

TEST_F(HoldersTest, AWideTileShedsOnlyToHoldersThatHaveItsCopies) {
  Advise(Chunk(0), 4);
  const std::set<NodeId> holders = Asked(Chunk(0));
  EXPECT_EQ(holders.size(), 4);
  for (const NodeId node : holders)
    holders_.NoteAnswer(node, node == NodeId{1} ? 0.9999 : 0, 1ms, {}, now_);
  std::set<NodeId> others = holders;
  others.erase(NodeId{1});
  EXPECT_EQ(Asked(Chunk(0)), others);
}

TEST_F(HoldersTest, CrowdsForTwoVariablesShareOnlyTwoHelpersAndLeaveTheMembersAlone) {
  std::set<NodeId> all;
  for (const std::uint32_t variable : {0, 1}) {
    Advise(Chunk(0, variable), 8, true);
    all.merge(Asked(Chunk(0, variable)));
  }
  EXPECT_EQ(all.size(), 14) << "only those that stand in for the two members may be shared";
  EXPECT_GT(*all.begin(), NodeId{2});
}

TEST_F(HoldersTest, ACrowdKeepsToItsHelpersWhileItGuessesTheNextStep) {
  layout_.shard_strides[0] = 1;
  Advise(Chunk(8), 8, true);
  EXPECT_GT(*Asked(Chunk(7)).begin(), NodeId{2});
  EXPECT_EQ(Asked(Chunk(6)), std::set{NodeId{1}});
}

}  // namespace
}  // namespace upwell
