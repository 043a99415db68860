// Moments and reverts, through write-back, faults and a full archive.
#include "client/catalog/history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"
#include "sim/cluster/undoer.h"

namespace upwell::sim {
namespace {

TEST(Undoing, AnySequenceOfChangesAndRevertsMatchesAPlainCopy) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario(Scenario::Nodes(3), seed);
    Testbed& testbed = scenario.testbed;
    scenario.world.Run(ChangeAndUndo(testbed, testbed.client, "undone", /*moves=*/80,
                                     [&testbed] { return testbed.Flush(); }));
    EXPECT_EQ(testbed.witness.outcomes[fmt::format("undoing: {}", CodeName(Code::kOk))], 1);
    EXPECT_GT(testbed.witness.outcomes["reverts"], 5);
    EXPECT_EQ(scenario.Finish(), "") << "seed " << seed;
  }
}

class ArrayWithHistory : public testing::Test {
 protected:
  static constexpr std::int64_t kBytes = kMiB;

  ArrayWithHistory() {
    const ArraySpec spec{
        .name = "kept", .shape = {kBytes}, .dtype = "S1", .chunks = {kBytes / 8}, .codec = "none"};
    Change({.edits = {edit::CreateArray{spec}}});
    reader_ = *world_.Run(OpenArray(client_, spec.name));
    Fill('a');
  }

  void Change(const Transaction& change) {
    ASSERT_EQ(world_.Run(Commit(client_, change)).status().message(), "");
  }

  void Fill(char value) {
    const std::string cells(kBytes, value);
    Change({.writes = {{Raw(reader_->array_id()), all_, std::as_bytes(std::span(cells))}}});
  }

  std::vector<MomentInfo> Moments() { return *world_.Run(ListHistory(client_, "kept")); }

  void RevertTo(const MomentInfo& moment) {
    ASSERT_EQ(world_.Run(Revert(client_, "kept", moment.snapshot)).status().message(), "");
  }

  bool Holds(char value) {
    std::string cells(kBytes, '?');
    const auto out = std::as_writable_bytes(std::span(cells));
    return world_.Run(Read(client_, *reader_, {&all_, 1}, out)).ok() &&
           cells == std::string(kBytes, value);
  }

  Scenario scenario_{Scenario::Nodes(3)};
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  const Box all_{{0, kBytes}};
  std::shared_ptr<Reader> reader_;
};

TEST_F(ArrayWithHistory, IsRevertedAfterAPowerCutThatLeftOnlyTheArchiveAndTheLog) {
  Fill('b');
  Change({.edits = {edit::Remove{"kept"}}});
  world_.Run(scenario_.testbed.Flush());
  world_.RunFor(30s);  // For the log to be trimmed.
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1s);
  scenario_.AwaitWhole();
  ASSERT_TRUE(world_.Run(Evict(client_, /*disk=*/true)).ok());
  RevertTo(Moments().back());
  EXPECT_TRUE(Holds('a'));
}

TEST_F(ArrayWithHistory, GivesNoCellsThatWereFetchedAheadBeforeARevert) {
  Fill('b');
  const std::vector<Box> boxes(3, Box{{0, 8}});
  const auto read = [&]() -> Task<std::string> {
    ReadAhead stream(reader_, ReadAhead::Kind::kDeclared, FetcherFor(client_));
    EXPECT_TRUE(stream.Declare(boxes, Now()).ok());
    std::string firsts;
    for (int i = 0; i < 3; ++i) {
      const auto block = co_await ReadNext(client_, stream);
      firsts += static_cast<char>(*block->cells);
      co_await Sleep(100ms);
      if (i != 1) continue;
      EXPECT_TRUE(block->info.already_there);
      const auto moments = co_await ListHistory(client_, "kept");
      EXPECT_TRUE((co_await Revert(client_, "kept", moments->front().snapshot)).ok());
    }
    co_return firsts;
  };
  EXPECT_EQ(world_.Run(read()), "bba");
}

TEST_F(ArrayWithHistory, LosesItsOldestMomentsWhenTheArchiveIsFull) {
  scenario_.cluster.archive.capacity_bytes = 24 * kBytes;
  for (char value = '0'; value < '0' + 40; ++value) {
    world_.RunFor(2s);  // So that they are no burst.
    Fill(value);
    const Duration began = world_.now();
    world_.Run(scenario_.testbed.Flush());
    EXPECT_LT(world_.now() - began, 30s);
  }
  const std::vector<MomentInfo> moments = Moments();
  EXPECT_THAT(moments.size(), testing::AllOf(testing::Gt(4), testing::Lt(24)));
  std::vector<std::string> advice;
  const Result<ClusterStatus> status = world_.Run(GetStatus(client_));
  for (const NodeStatus& node : status->nodes)
    advice.insert(advice.end(), node.advice.begin(), node.advice.end());
  EXPECT_THAT(advice, testing::Contains(testing::HasSubstr("older ones had to make room")));
  RevertTo(moments.back());
  EXPECT_TRUE(Holds(static_cast<char>('0' + 39 - moments.size())));
}

TEST_F(ArrayWithHistory, GivesWayWhileTheBacklogStillFitsTheArchive) {
  scenario_.cluster.archive.capacity_bytes = 24 * kBytes;
  for (int i = 0; i < 80 && !HasFailure(); ++i) {
    world_.RunFor(1100ms);
    Fill(static_cast<char>('0' + i));
    EXPECT_GT(world_.Run(scenario_.cluster.archive.FreeBytes()), 3 * kBytes);
  }
}

}  // namespace
}  // namespace upwell::sim
