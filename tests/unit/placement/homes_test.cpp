// How homes are spread over large clusters, as those are founded, grow and shrink.
#include "placement/homes.h"

#include <random>

#include "unit/log/test_log.h"

namespace upwell {
namespace {

struct Site {
  int machines = 0;
  int racks = 0;
  bool racks_in_turn = true;  // Or else each is filled before the next.
  int nodes_per_machine = 1;
};

class HomesOfSite {
 public:
  explicit HomesOfSite(Site site) : site_(site), log_(8 * site.machines * site.nodes_per_machine) {
    for (int node = 1; node <= site.machines * site.nodes_per_machine; ++node) {
      pb::Record record;
      record.mutable_register_member()->set_node(node);
      record.mutable_register_member()->set_machine(std::to_string(MachineOf(NodeId(node))));
      if (site.racks > 0)
        record.mutable_register_member()->set_rack(std::to_string(RackOf(NodeId(node))));
      log_.Accept(record);
    }
  }

  void Use(int machine, bool used = true) {
    for (const auto& [node, entry] : log_.state().nodes) {
      if (MachineOf(node) == machine && !nodes_.insert(node).second && !used) nodes_.erase(node);
    }
  }

  // Gives how many shards moved.
  int Plan(std::size_t copies) {
    pb::Record record;
    *record.mutable_homes() = PlanHomes(log_.state(), nodes_, copies);
    log_.Accept(record);
    EXPECT_FALSE(HomesCanImprove(log_.state(), nodes_));
    return record.homes().shards_size();
  }

  // The pairs of machines that have a shard's first two homes.
  std::size_t Pairs() const {
    std::set<std::pair<int, int>> pairs;
    for (const ShardEntry& shard : shards())
      pairs.insert(std::minmax({MachineOf(shard.home_owner), MachineOf(shard.home_second)}));
    return pairs.size();
  }

  // The busiest node's homes, over the mean.
  double Skew() const {
    std::map<NodeId, double> homes;
    for (const ShardEntry& shard : shards()) {
      for (const NodeId home : shard.homes()) homes[home] += home != NodeId{} ? 1 : 0;
    }
    return Most(homes) / static_cast<double>(log_.state().copies());
  }

  // The most shards that a node owns once any one machine has failed, over the mean before.
  double SkewAfterFailure() const {
    std::map<NodeId, double> owned;
    for (const ShardEntry& shard : shards()) ++owned[shard.home_owner];
    std::map<std::pair<int, NodeId>, double> after;
    for (const ShardEntry& shard : shards()) {
      ++after
            .try_emplace({MachineOf(shard.home_owner), shard.home_second}, owned[shard.home_second])
            .first->second;
    }
    return Most(after);
  }

  void ExpectApart() const {
    const int copies = static_cast<int>(log_.state().copies());
    for (const ShardEntry& shard : shards()) {
      std::set<int> machines;
      std::set<int> racks;
      for (int rank = 0; rank < copies; ++rank) {
        ASSERT_TRUE(nodes_.contains(shard.homes()[rank]));
        machines.insert(MachineOf(shard.homes()[rank]));
        if (site_.racks > 0) racks.insert(RackOf(shard.homes()[rank]));
      }
      ASSERT_EQ(machines.size(), copies);
      ASSERT_EQ(racks.size(), std::min(site_.racks, copies));
    }
  }

  const std::vector<ShardEntry>& shards() const { return log_.state().shards; }

 private:
  int MachineOf(NodeId node) const { return static_cast<int>(Raw(node) - 1) % site_.machines; }
  int RackOf(NodeId node) const {
    return site_.racks_in_turn ? MachineOf(node) % site_.racks
                               : MachineOf(node) * site_.racks / site_.machines;
  }
  double Most(const auto& counts) const {
    double most = 0;
    for (const auto& [key, count] : counts) most = std::max(most, count);
    return most * static_cast<double>(nodes_.size()) / static_cast<double>(shards().size());
  }

  const Site site_;
  TestLog log_;
  std::set<NodeId> nodes_;
};

class Sites : public testing::TestWithParam<Site> {
 protected:
  void Found(int count, std::size_t copies) {
    for (int machine = 0; machine < count; ++machine) homes_.Use(machine);
    homes_.Plan(copies);
  }

  void ExpectFewPairsAndEvenShares(const char* when) {
    homes_.ExpectApart();
    fmt::print("{}: {} pairs, skew {:.2f}, and {:.2f} after a failure\n", when, homes_.Pairs(),
               homes_.Skew(), homes_.SkewAfterFailure());
    EXPECT_LE(homes_.Pairs(), 8 * machines_ / 5) << when;
    EXPECT_LE(homes_.Skew(), 1.2) << when;
    EXPECT_EQ(homes_.Plan(2), 0) << when;
  }

  const int machines_ = GetParam().machines;
  HomesOfSite homes_{GetParam()};
};

TEST_P(Sites, FewPairsOfMachinesHaveBothCopiesOfAShard) {
  Found(machines_, 2);
  ExpectFewPairsAndEvenShares("founded");
  EXPECT_LE(homes_.SkewAfterFailure(), 1.7);  // A few machines find only two partners.
}

TEST_P(Sites, ThatLastsAsMachinesComeAndGoAndFewShardsMove) {
  const int share = 2 * 8 * GetParam().nodes_per_machine;
  Found(machines_ - 16, 2);
  int moved = 0;
  for (int machine = machines_ - 16; machine < machines_; ++machine) {
    homes_.Use(machine);
    moved += homes_.Plan(2);
  }
  ExpectFewPairsAndEvenShares("grown");
  std::mt19937 random(1);
  for (int machine = 0; machine < machines_; machine += machines_ / 8) {
    homes_.Use(machine + static_cast<int>(random() % 8), false);
    moved += homes_.Plan(2);
  }
  ExpectFewPairsAndEvenShares("shrunk");
  fmt::print("{} shards moved for each machine, whose share is {}\n", moved / 24, share);
  EXPECT_LE(moved / 24, 3 * share);
}

TEST_P(Sites, AThirdHomeComesAndGoesWhileTheOthersStay) {
  Found(machines_, 2);
  const std::vector<ShardEntry> before = homes_.shards();
  for (const std::size_t copies : {3, 2}) {
    homes_.Plan(copies);
    homes_.ExpectApart();
    EXPECT_LE(homes_.Skew(), 1.15);
    EXPECT_EQ(homes_.Plan(copies), 0);
    for (const auto home : {&ShardEntry::home_owner, &ShardEntry::home_second})
      EXPECT_TRUE(std::ranges::equal(homes_.shards(), before, {}, home, home));
  }
}

INSTANTIATE_TEST_SUITE_P(Of, Sites,
                         testing::Values(Site{64}, Site{64, 2}, Site{64, 5}, Site{64, 4, false},
                                         Site{64, 0, true, 4}, Site{256}, Site{256, 8, false}),
                         [](const auto& test) { return std::to_string(test.index); });

}  // namespace
}  // namespace upwell
