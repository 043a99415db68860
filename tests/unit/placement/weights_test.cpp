// Homes and stand-ins on machines whose disks differ.
#include "placement/weights.h"

#include "placement/homes.h"
#include "placement/moves.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

class MixedCluster {
 public:
  MixedCluster(int shards, const std::vector<std::int64_t>& disks) : log_(shards) {
    for (const std::int64_t disk : disks) Add(disk);
  }

  void Add(std::int64_t disk_bytes) {
    pb::Record record;
    record.mutable_register_member()->set_node(nodes_.size() + 1);
    record.mutable_register_member()->set_disk_bytes(disk_bytes);
    log_.Accept(record);
    nodes_.insert(static_cast<NodeId>(nodes_.size() + 1));
  }

  pb::Homes Plan(std::size_t copies) {
    pb::Record record;
    *record.mutable_homes() = PlanHomes(log_.state(), nodes_, copies);
    log_.Accept(record);
    return record.homes();
  }

  // The part of all usable disks that is filled when the first is full.
  double Filled(std::optional<NodeId> down = {}) const {
    const LogState& state = log_.state();
    std::set<NodeId> usable = nodes_;
    if (down) usable.erase(*down);
    std::map<NodeId, double> copies;
    const std::vector<pb::Move> moves = PlanMoves(state, usable);
    for (const pb::Move& move : moves) ++copies[state.members.at(MemberId{move.member()}).node];
    double room = 0;
    double fullest = 0;
    for (const NodeId node : usable) {
      const auto disk = static_cast<double>(state.nodes.at(node).registration.disk_bytes());
      room += disk;
      fullest = std::max(fullest, copies[node] / disk);
    }
    return static_cast<double>(moves.size()) / fullest / room;
  }

 private:
  TestLog log_;
  std::set<NodeId> nodes_;
};

TEST(Weights, DisksThatDifferEightfoldFillFourFifthsOfTheirRoom) {
  for (const std::size_t copies : {2, 3}) {
    for (const auto& [large, small] :
         {std::pair(4, 2), {4, 8}, {15, 1}, {8, 8}, {6, 26}, {3, 100}, {32, 32}, {200, 56}}) {
      SCOPED_TRACE(fmt::format("{} large, {} small, {} copies", large, small, copies));
      std::vector<std::int64_t> disks(large, 8000);
      disks.resize(large + small, 1000);
      MixedCluster cluster(std::max(64, 8 * (large + small)), disks);
      cluster.Plan(copies);
      fmt::print("{} large, {} small, {} copies: {:.2f}, and {:.2f} with one down\n", large, small,
                 copies, cluster.Filled(), cluster.Filled(NodeId{1}));
      EXPECT_GE(cluster.Filled(), 0.8);
      EXPECT_GE(cluster.Filled(NodeId{1}), 0.7);
      // Partners are chosen anew by the shards that they share, so a few more may move.
      for (int again = 0; again < 3; ++again) cluster.Plan(copies);
      EXPECT_EQ(cluster.Plan(copies).shards_size(), 0);
      EXPECT_GE(cluster.Filled(), 0.8);
    }
  }
}

TEST(Weights, SoTheyDoIfTheOthersComeLaterOneByOne) {
  for (const auto& [first, later] : {std::pair(1000, 8000), {8000, 1000}}) {
    MixedCluster cluster(128, std::vector<std::int64_t>(8, first));
    for (int added = 0; added < 8; ++added) {
      cluster.Plan(2);
      cluster.Add(later);
    }
    cluster.Plan(2);
    EXPECT_GE(cluster.Filled(), 0.8) << first;
  }
}

TEST(Weights, DisksThatHardlyDifferOrAreUnknownCountAlike) {
  const std::string even = MixedCluster(64, {0, 0, 0, 0}).Plan(2).SerializeAsString();
  EXPECT_EQ(MixedCluster(64, {900, 1000, 950, 880}).Plan(2).SerializeAsString(), even);
  EXPECT_EQ(MixedCluster(64, {100, 1000, 0, 500}).Plan(2).SerializeAsString(), even);
}

}  // namespace
}  // namespace upwell
