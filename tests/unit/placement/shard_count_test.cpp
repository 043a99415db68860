// How many shards a cluster has as it grows and shrinks, and how evenly steps then fall on its
// nodes.
#include "placement/shard_count.h"

#include <ranges>

#include "grid/cuts.h"
#include "placement/homes.h"
#include "placement/lattice.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

// Founded with three nodes. It does what the committer would, but for the moves.
class GrowingCluster {
 public:
  explicit GrowingCluster(std::size_t copies) : copies_(copies) { ResizeTo(3); }

  void ResizeTo(std::size_t count) {
    while (nodes_.size() > count) nodes_.erase(*nodes_.rbegin());
    while (nodes_.size() < count) {
      log_.Register(static_cast<int>(nodes_.size() + 1));
      nodes_.insert(static_cast<NodeId>(nodes_.size() + 1));
    }
    const std::size_t wanted = ShardsWanted(state(), count);
    pb::Record record;
    record.set_add_shards(wanted);
    if (wanted > state().shards.size()) log_.Accept(record);
    *record.mutable_homes() = PlanHomes(state(), nodes_, copies_);
    log_.Accept(record);
    record.set_use_shards(wanted);
    log_.Accept(record);
  }

  // Of one step on the first so many shards: the busiest node's copies of chunks, over the mean.
  double Skew(std::int64_t shards, std::int64_t rows, std::int64_t columns) const {
    const ArraySpec spec = *CompleteSpec({.name = "field",
                                          .shape = {1, rows, columns},
                                          .dtype = "int8",
                                          .chunks = {1, 1, 1},
                                          .dims = {"time", "y", "x"},
                                          .partition = {"y", "x"}});
    Layout layout = LayoutOf(spec, ArrayId{1});
    layout.shard_count = shards;
    std::ranges::copy(ChooseRowStrides(spec, shards), layout.shard_strides.begin());
    std::vector<ShardId> of_chunks;
    Cuts(layout, {{0, 1}, {0, rows}, {0, columns}}).AppendShards(of_chunks);
    std::map<NodeId, double> chunks;
    for (const ShardId shard : of_chunks) {
      for (std::size_t rank = 0; rank < copies_; ++rank)
        ++chunks[state().shard(shard).homes()[rank]];
    }
    return std::ranges::max(chunks | std::views::values) * static_cast<double>(nodes_.size()) /
           static_cast<double>(copies_ * of_chunks.size());
  }

  const LogState& state() const { return log_.state(); }

 private:
  const std::size_t copies_;
  TestLog log_{64};
  std::set<NodeId> nodes_;
};

TEST(ShardCount, StepsFallEvenlyAtEverySizeFromThreeNodesTo256AndBack) {
  for (const std::size_t copies : {2, 3}) {
    GrowingCluster cluster(copies);
    double worst = 0;
    const auto resize = [&](std::size_t nodes) {
      cluster.ResizeTo(nodes);
      const double skew = cluster.Skew(cluster.state().ShardsInUse(), 110, 150);
      EXPECT_LE(skew, 1.15) << nodes << " nodes, " << copies << " copies";
      worst = std::max(worst, skew);
    };
    for (std::size_t nodes = 4; nodes < 256; nodes += 1 + nodes / 16) resize(nodes);
    resize(256);
    EXPECT_EQ(cluster.state().ShardsInUse(), 2048);
    for (std::size_t nodes = 240; nodes >= 3; nodes -= 1 + nodes / 8) resize(nodes);
    EXPECT_EQ(cluster.state().ShardsInUse(), 128);
    fmt::print("{} copies: the worst skew is {:.3f}\n", copies, worst);
  }
}

TEST(ShardCount, ArraysOfEachEarlierSizeKeepAsManyOwnersAsTheyCan) {
  GrowingCluster cluster(2);
  for (std::size_t nodes = 4; nodes <= 100; nodes += 8) cluster.ResizeTo(nodes);
  for (std::size_t shards = 64; shards <= cluster.state().shards.size(); shards *= 2) {
    std::map<NodeId, std::size_t> owned;
    for (const ShardEntry& shard : std::span(cluster.state().shards).first(shards))
      ++owned[shard.home_owner];
    EXPECT_EQ(std::ranges::max(owned | std::views::values), (shards + 99) / 100);
  }
}

TEST(ShardCount, ANodeThatComesAndGoesChangesItOnce) {
  GrowingCluster cluster(2);
  cluster.ResizeTo(9);
  EXPECT_EQ(cluster.state().ShardsInUse(), 64);
  for (const std::size_t nodes : {10, 9, 10, 3}) {
    cluster.ResizeTo(nodes);
    EXPECT_EQ(cluster.state().ShardsInUse(), 128);
  }
}

TEST(ShardCount, NewShardsComeIntoUseOnceEachHasTwoMembersAndFromLevel7) {
  TestLog log(16, Level::kRelease06);
  EXPECT_FALSE(PlanShardCount(log.state(), 4));
  pb::Record record;
  record.set_add_shards(32);
  EXPECT_FALSE(log.Append(record).ok());
  log.level = Level::kRelease07;
  const std::array members{log.Register(1), log.Register(2)};
  log.Accept(PlanShardCount(log.state(), 4).value_or(pb::Record()));
  ASSERT_EQ(log.state().shards.size(), 32);
  for (int shard = 16; shard < 32; ++shard) {
    for (const MemberId member : members) {
      EXPECT_FALSE(PlanShardCount(log.state(), 4));
      log.Serve(shard, member);
    }
  }
  const ArrayId before = log.Create("before", 1);
  log.Accept(PlanShardCount(log.state(), 4).value_or(pb::Record()));
  const ArrayId after = log.Create("after", 1);
  EXPECT_EQ(log.state().catalog->Find(before)->layout->shard_count, 16);
  EXPECT_EQ(log.state().catalog->Find(after)->layout->shard_count, 32);
  EXPECT_FALSE(PlanShardCount(log.state(), 4));
}

}  // namespace
}  // namespace upwell
