// How many more failures `status` says that a cluster can take.
#include "client/catalog/margin.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

// Five machines, each with a node, a notary and a member of etcd. The first three keep the shard.
class MarginTest : public testing::Test {
 protected:
  MarginTest() {
    map_.set_level(Raw(kNewestLevel));
    map_.set_copies(3);
    map_.set_committer_node(1);
    pb::ClusterMap::Shard& shard = *map_.add_shards();
    for (std::uint32_t id = 1; id <= 5; ++id) {
      pb::ClusterMap::Node& node = *map_.add_nodes();
      node.set_id(id);
      node.set_member(id);
      node.set_state(pb::ClusterMap::NODE_UP);
      node.set_machine("n" + std::to_string(id));
      node.set_boot_id(node.machine());
      node.set_address(node.machine() + ":7400");
      said_[id - 1].set_fit_member(id);
      (*said_[id - 1].mutable_counters())["uncopied_pieces_now"] = 0;
      notaries_.add_addresses(node.address());
      etcd_.add_addresses(node.machine() + ":2379");
      if (id > 3) continue;
      shard.add_members(id);
      shard.add_nodes(id);
      shard.add_roles(pb::ROLE_SERVING);
    }
    notaries_.set_needed(3);
    etcd_.set_needed(3);
  }

  std::pair<int, Shortage> Spare() const {
    const ClusterMap map = *ClusterMap::Decode(map_);
    Margin margin(map);
    for (const ClusterMap::Node& node : map.nodes()) margin.Hear(node, said_[node.id() - 1]);
    ClusterStatus status;
    margin.Report(status);
    return {status.spare_failures, status.shortage};
  }

  pb::ClusterMap map_;
  std::array<pb::StatusResponse, 5> said_;
  pb::Voters& notaries_ = *said_[0].mutable_notaries();
  pb::Voters& etcd_ = *said_[0].mutable_etcd();
};

TEST_F(MarginTest, ACopyCountsOnlyOnAFitNodeThatHasEveryPiece) {
  EXPECT_EQ(Spare().first, 2);
  (*said_[1].mutable_counters())["uncopied_pieces_now"] = 1;
  EXPECT_EQ(Spare(), std::pair(1, Shortage::kCopies));
  said_[2].set_fit_member(9);  // It has started again since the map was made.
  EXPECT_EQ(Spare(), std::pair(0, Shortage::kCopies));
}

TEST_F(MarginTest, ContainersOfOneHostFailTogether) {
  map_.mutable_nodes(1)->set_boot_id("n1");
  EXPECT_EQ(Spare(), std::pair(1, Shortage::kCopies));
}

TEST_F(MarginTest, SoDoMembersOfEtcdOnOneHost) {
  etcd_.set_addresses(4, "n4:2381");
  EXPECT_EQ(Spare(), std::pair(1, Shortage::kEtcdMembers));
  etcd_.mutable_addresses()->DeleteSubrange(0, 1);
  EXPECT_EQ(Spare(), std::pair(0, Shortage::kEtcdMembers));
}

TEST_F(MarginTest, ANotaryThatIsNotYetReplacedCountsAsFailed) {
  said_[4].Clear();
  EXPECT_EQ(Spare(), std::pair(1, Shortage::kNotaries));
}

TEST_F(MarginTest, NothingIsPromisedWithoutTheCommittersWord) {
  said_[0].clear_fit_member();
  EXPECT_EQ(Spare(), std::pair(0, Shortage::kUnknown));
}

}  // namespace
}  // namespace upwell
