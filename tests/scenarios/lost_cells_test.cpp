// Losses beyond the promises: they must cost only their own cells, loudly, and stay mendable.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

const Box kTopRow{{0, 1}, {0, 1}, {0, 2}};
const Box kBottomRow{{0, 1}, {1, 2}, {0, 2}};

class LostCells : public testing::Test {
 protected:
  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(2);
    options.disk_bytes = 640 * kKiB;
    options.shards = 1;
    return options;
  }

  LostCells() {
    testbed_.witness.data_may_seem_lost = true;
    Flush();
  }

  Status Write(const Box& box) { return scenario_.Await(scenario_.Write(user_, box)); }
  Status ReadCold(const Box& box) {
    EXPECT_TRUE(world_.Run(Evict(testbed_.client, true)).ok());
    return scenario_.Await(scenario_.Read(user_, box));
  }
  bool FlushesWithin(Duration limit) {
    const auto flush = [&]() -> Task<bool> {
      Scope scope;
      scope.Spawn(testbed_.Flush());
      co_return co_await scope.Join(Now() + limit);
    };
    return world_.Run(flush());
  }
  void Flush() { ASSERT_TRUE(FlushesWithin(30s)); }
  std::vector<std::string> Problems() {
    std::vector<std::string> problems;
    const ClusterStatus status = *world_.Run(GetStatus(testbed_.client));
    for (const NodeStatus& node : status.nodes) {
      problems.insert(problems.end(), node.problems.begin(), node.problems.end());
      if (node.counters.at("losses_now") > 0) problems.emplace_back("not safe");
    }
    return problems;
  }

  // Archives the chunk in a pack of its own, and takes that away. The index pages have twins.
  std::pair<std::string, std::string> LoseBase() {
    auto& objects = scenario_.cluster.archive.objects;
    const auto before = objects;
    EXPECT_TRUE(Write(scenario_.one_chunk).ok());
    Flush();
    for (const auto& [name, bytes] : std::map(objects)) {
      if (before.contains(name) || !name.starts_with("shards/")) continue;
      objects.erase(name);
      if (!ReadCold(scenario_.one_chunk).ok()) return {name, bytes};
      objects[name] = bytes;
    }
    ADD_FAILURE() << "no pack holds the chunk";
    return {};
  }

  void LosePiece(const Box& box) {
    scenario_.cluster.archive.read_only = true;
    ASSERT_TRUE(Write(box).ok());
    for (Machine& machine : scenario_.cluster.machines) {
      scenario_.cluster.PowerOff(machine, 1ms);
      machine.disk.Restore({});
    }
    world_.RunFor(20s);
    scenario_.cluster.archive.read_only = false;
  }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  Testbed& testbed_ = scenario_.testbed;
  User& user_ = scenario_.AddUser("user");
  const Box other_chunk_{{0, 1}, {2, 4}, {0, 2}};
  const std::string named_ = ToString(scenario_.one_chunk) + " of array 'ocean'";
};

TEST_F(LostCells, WriteBackPassesALostBaseAndRestoringItLaterMendsTheChunk) {
  const auto [name, bytes] = LoseBase();
  for (const Box& box : {kTopRow, Box{{0, 1}, {1, 2}, {0, 1}}, other_chunk_}) {
    ASSERT_TRUE(Write(box).ok());
    Flush();
  }
  EXPECT_TRUE(ReadCold(other_chunk_).ok());
  const Status lost = ReadCold(scenario_.one_chunk);
  EXPECT_EQ(lost.code(), Code::kDataLoss);
  EXPECT_THAT(lost.message(), AllOf(HasSubstr(name), HasSubstr(named_)));
  EXPECT_THAT(Problems(), Contains(AllOf(HasSubstr(name), HasSubstr(named_))));
  EXPECT_THAT(Problems(), Contains("not safe"));

  scenario_.cluster.archive.objects[name] = bytes;
  ASSERT_TRUE(Write(other_chunk_).ok());
  Flush();
  world_.RunFor(10s);  // The restored object must outlast a collection.
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_THAT(Problems(), Not(Contains(HasSubstr(named_))));
  EXPECT_THAT(Problems(), Not(Contains("not safe")));
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

TEST_F(LostCells, WritesThatCoverALostBaseBetweenThemMendTheChunk) {
  LoseBase();
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  ASSERT_TRUE(Write(kBottomRow).ok());
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  Flush();
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

TEST_F(LostCells, ALostPieceIsWaitedForWhileWritersHaveRoom) {
  LosePiece(kTopRow);
  EXPECT_FALSE(FlushesWithin(700s));
  EXPECT_THAT(Problems(), Contains(AllOf(HasSubstr("both copies"), HasSubstr(named_))));
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

TEST_F(LostCells, ALostPieceDoesNotBlockWritersForGood) {
  LosePiece(kTopRow);
  const Box step{{1, 2}, {0, 10}, {0, 16}};
  for (int i = 0; i < 1000 && Write(step).ok();) ++i;
  ASSERT_FALSE(Write(step).ok());
  world_.RunFor(600s);
  EXPECT_TRUE(Write(step).ok());
  EXPECT_THAT(ReadCold(scenario_.one_chunk).message(), HasSubstr(named_));
  EXPECT_TRUE(ReadCold(other_chunk_).ok());
  ASSERT_TRUE(Write(kTopRow).ok());
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

}  // namespace
}  // namespace upwell::sim
