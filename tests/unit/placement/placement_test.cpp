#include <numeric>

#include "grid/cuts.h"
#include "placement/failure_detector.h"
#include "placement/homes.h"
#include "placement/lattice.h"
#include "placement/moves.h"
#include "unit/log/test_log.h"

namespace upwell {
namespace {

std::set<NodeId> Nodes(int count) {
  std::set<NodeId> nodes;
  for (int node = 1; node <= count; ++node) nodes.insert(NodeId(node));
  return nodes;
}

// Gives the number of shards whose owner changed.
int Rehome(TestLog& log, const std::set<NodeId>& nodes) {
  pb::Record record;
  *record.mutable_homes() = PlanHomes(log.state(), nodes, 2);
  int moved = 0;
  for (int i = 0; i < record.homes().shards_size(); ++i) {
    moved +=
        Raw(log.state().shards[record.homes().shards(i)].home_owner) != record.homes().owners(i)
            ? 1
            : 0;
  }
  log.Accept(record);
  return moved;
}

// Plays the members' part too, until nothing moves.
void Converge(TestLog& log, const std::set<NodeId>& usable) {
  for (auto moves = PlanMoves(log.state(), usable); !moves.empty();
       moves = PlanMoves(log.state(), usable)) {
    for (const pb::Move& move : moves) {
      const auto shard = static_cast<int>(move.shard());
      const MemberId member{move.member()};
      log.Accept(TestLog::Move(shard, member, move.role(), Version{move.answers()}));
      const pb::Role next = move.role() == pb::ROLE_JOINING ? pb::ROLE_SERVING : pb::ROLE_LEFT;
      log.Accept(TestLog::Move(shard, member, next, log.state().version));
    }
  }
}

TEST(LatticeTest, OneStepOfARealGridIsSpreadEvenly) {
  for (const int nodes : {3, 8, 13, 64, 256}) {
    const ArraySpec spec = *CompleteSpec({.name = "a",
                                          .shape = {5, 100, 75, 3606, 4322},
                                          .dtype = "float32",
                                          .chunks = {1, 1, 75, 128, 128},
                                          .dims = {"variable", "time", "depth", "lat", "lon"},
                                          .partition = {"variable", "lat", "lon"}});
    Layout layout = LayoutOf(spec, ArrayId{1});
    layout.shard_count = std::max(64, 8 * nodes);
    std::ranges::copy(ChooseShardStrides(spec, layout.shard_count, nodes),
                      layout.shard_strides.begin());
    const Cuts step(layout, {{0, 5}, {0, 1}, {0, 75}, {0, 3606}, {0, 4322}});
    std::vector<int> chunks(nodes);
    for (std::int64_t i = 0; i < step.size(); ++i)
      ++chunks[Raw(layout.ShardOf(step.ChunkAt(i))) % nodes];
    EXPECT_LE(std::ranges::max(chunks) * nodes, 1.15 * static_cast<double>(step.size()))
        << nodes << " nodes";
  }
}

TEST(HomesTest, ANewNodeTakesOnlyItsShareAndADrainedOneGivesOnlyItsOwn) {
  TestLog log(72);
  for (int node = 1; node <= 9; ++node) log.Register(node);
  Rehome(log, Nodes(8));
  for (std::uint32_t shard = 0; shard < 72; ++shard) {
    EXPECT_EQ(Raw(log.state().shards[shard].home_owner), shard % 8 + 1);
  }
  EXPECT_EQ(Rehome(log, Nodes(9)), 8);
  EXPECT_EQ(PlanHomes(log.state(), Nodes(9), 2).shards_size(), 0);
  EXPECT_EQ(Rehome(log, Nodes(8)), 8);
  for (const ShardEntry& shard : log.state().shards) EXPECT_NE(shard.home_owner, shard.home_second);
}

TEST(HomesTest, HomesLieOnTwoMachinesAndANewNodeStillGetsItsShare) {
  TestLog log(72);
  for (int node = 1; node <= 9; ++node) {
    pb::Record record;
    record.mutable_register_member()->set_node(node);
    record.mutable_register_member()->set_level(Raw(kNewestLevel));
    record.mutable_register_member()->set_machine(node <= 4 ? "a" : "b");
    log.Accept(record);
  }
  Rehome(log, Nodes(4));
  EXPECT_EQ(PlanHomes(log.state(), Nodes(4), 2).shards_size(), 0);
  for (const int count : {8, 9}) {
    Rehome(log, Nodes(count));
    std::map<NodeId, int> owned;
    for (const ShardEntry& shard : log.state().shards) {
      EXPECT_NE(Raw(shard.home_owner) <= 4, Raw(shard.home_second) <= 4);
      ++owned[shard.home_owner];
    }
    for (const NodeId node : Nodes(count)) EXPECT_EQ(owned[node], 72 / count);
  }
}

TEST(HomesTest, CopiesLieInDifferentRacksAlsoAfterAFailure) {
  TestLog log(64);
  for (int node = 1; node <= 7; ++node) log.Register(node, node <= 3 ? "east" : "west");
  Rehome(log, Nodes(7));
  std::set<NodeId> usable = Nodes(7);
  for (const int failed : {0, 2}) {
    usable.erase(NodeId(failed));
    Converge(log, usable);
    for (const ShardEntry& shard : log.state().shards) {
      ASSERT_EQ(shard.write_set.size(), 2);
      EXPECT_NE(Raw(shard.write_set[0].node) <= 3, Raw(shard.write_set[1].node) <= 3);
      EXPECT_TRUE(usable.contains(shard.write_set[0].node) &&
                  usable.contains(shard.write_set[1].node));
    }
  }
  Converge(log, Nodes(7));
  for (const ShardEntry& shard : log.state().shards)
    EXPECT_EQ(shard.write_set[0].node, shard.home_owner);
}

class DetectorTest : public ::testing::Test {
 protected:
  DetectorTest() {
    for (int node = 1; node <= 5; ++node) members.push_back(log.Register(node));
  }

  // The first `heard` members send heartbeats. Gives the first verdict.
  std::vector<MemberId> Pass(Duration time, int heard) {
    for (const MonotonicTime end = now + time; now < end; now += 50ms) {
      for (int i = 0; i < heard; ++i) {
        pb::HeartbeatRequest heartbeat = i == 4 ? last_vitals : pb::HeartbeatRequest();
        heartbeat.set_member(Raw(members[i]));
        for (int silent = heard; silent < 5; ++silent) {
          pb::Sighting& sighting = *heartbeat.add_sightings();
          sighting.set_member(Raw(members[silent]));
          sighting.set_finding(finding);
        }
        detector.Heard(heartbeat, now);
      }
      std::vector<MemberId> expelled;
      for (const auto& [member, charge] : detector.ToExpel(log.state(), now))
        expelled.push_back(member);
      if (!expelled.empty()) return expelled;
    }
    return {};
  }

  TestLog log{4};
  std::vector<MemberId> members;
  pb::Sighting::Finding finding = pb::Sighting::SILENT;  // What the others say of the silent.
  pb::HeartbeatRequest last_vitals;                      // Of the fifth member.
  MonotonicTime now;
  AdaptiveTimeout adaptive{1s};
  FailureDetector detector{1s, adaptive, now};
};

TEST_F(DetectorTest, ExpelsASilentMemberAfterTheTimeout) {
  EXPECT_TRUE(Pass(950ms, 4).empty());
  EXPECT_EQ(Pass(200ms, 4), std::vector{members[4]});
}

TEST_F(DetectorTest, BearsWithTheWritesOfAStarvedNodeWhileItsDiskFinishesOtherSyncs) {
  const auto is_usable = [&](Duration lag, Duration sync, bool is_starved) {
    last_vitals.set_disk_lag_ns(lag.count());
    last_vitals.set_disk_sync_ns(sync.count());
    last_vitals.set_meets_queues(is_starved);
    Pass(100ms, 5);
    const bool usable = detector.Usable(log.state(), now).contains(NodeId{5});
    last_vitals.Clear();
    Pass(20s, 5);
    return usable;
  };
  EXPECT_TRUE(is_usable(3s, 200ms, /*is_starved=*/true));
  EXPECT_FALSE(is_usable(3s, 3s, /*is_starved=*/true));
  EXPECT_FALSE(is_usable(11s, 200ms, /*is_starved=*/true));
  EXPECT_FALSE(is_usable(3s, 200ms, /*is_starved=*/false));
}

TEST_F(DetectorTest, TakesARelaysWordForABusyMemberThatItHasYetToHear) {
  for (int i = 0; i < 6; ++i) {
    ASSERT_TRUE(Pass(500ms, 4).empty()) << i;
    detector.Vouched(members[4], now);
  }
  EXPECT_EQ(Pass(1200ms, 4), std::vector{members[4]});
}

TEST_F(DetectorTest, DoesNotCountTheTimeThatItWasOut) {
  EXPECT_TRUE(Pass(1s, 5).empty());
  now += 30s;
  EXPECT_TRUE(Pass(500ms, 4).empty());
}

TEST_F(DetectorTest, DoubtsItselfWhenMostAreSilent) {
  EXPECT_TRUE(Pass(5s, 2).empty());
  EXPECT_EQ(Pass(5s, 2).size(), 3);
}

TEST_F(DetectorTest, WaitsForAnObserverToAgree) {
  finding = pb::Sighting::LATE;
  EXPECT_TRUE(Pass(2600ms, 4).empty());
  finding = pb::Sighting::SILENT;
  EXPECT_EQ(Pass(50ms, 4), std::vector{members[4]});
}

TEST(AdaptiveTimeoutTest, StretchesOnlyForTwoLateMembersOfALargeClusterAndThenFades) {
  for (const std::size_t members : {64, 256}) {
    const MonotonicTime now;
    AdaptiveTimeout adaptive(1s);
    adaptive.SetMembers(members);
    for (int i = 0; i < 3; ++i) adaptive.NoteDelayOf(MemberId{1}, 900ms, now);
    EXPECT_EQ(adaptive.Timeout(now), 1s);
    adaptive.NoteDelayOf(MemberId{2}, 500ms, now);
    EXPECT_EQ(adaptive.Timeout(now), 2s);
    EXPECT_EQ(adaptive.Timeout(now + 15s), 1s);
    adaptive.NoteDelay(1h, now);
    EXPECT_EQ(adaptive.Timeout(now), 5s);
    EXPECT_EQ(adaptive.Timeout(now + 60s), 1s);
    adaptive.SetMembers(15);
    EXPECT_EQ(adaptive.Timeout(now), 1s);
  }
}

TEST(AdaptiveTimeoutTest, ASlowLogStretchesOnlyTheWaitForItAndOnlyInALargeCluster) {
  const MonotonicTime now;
  AdaptiveTimeout adaptive(1s);
  adaptive.SetMembers(64);
  adaptive.NoteLogDelay(1h, now);
  EXPECT_EQ(adaptive.Timeout(now), 1s);
  EXPECT_EQ(adaptive.LogTimeout(now), 5s);
  EXPECT_EQ(adaptive.LogTimeout(now + 60s), 1s);
  adaptive.SetMembers(15);
  EXPECT_EQ(adaptive.LogTimeout(now), 1s);
}

}  // namespace
}  // namespace upwell
