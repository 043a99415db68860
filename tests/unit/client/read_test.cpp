// How reads and streams choose nodes and agree on one version, whatever the nodes answer.
#include <gmock/gmock.h>

#include "client/cluster/metadata.h"
#include "sim/cluster/fetcher.h"
#include "unit/client/scripted_cluster.h"
#include "wire/methods.h"

namespace upwell {
namespace {

using testing::Each;
using testing::ElementsAre;
using ReadTest = ScriptedCluster;

constexpr Range kOneCellOfEachShard{0, 8, 4};

TEST_F(ReadTest, AsksEachOwnerOnceIfTheirVersionsAgree) {
  node(1).value = 1;
  node(2).value = 2;
  EXPECT_THAT(*ReadCells({2, 10, 2}), ElementsAre(1, 2, 2, 1));
  EXPECT_EQ(node(1).reads.size(), 1);
  EXPECT_EQ(node(2).reads.size(), 1);
}

TEST_F(ReadTest, AsksAnOwnerThatIsBehindAgainAtTheNewestVersion) {
  node(2).lo = node(2).hi = node(2).value = 9;
  node(1).before_read = [](Node& self, const pb::ReadRequest& request) {
    if (request.at() == 9) self.lo = self.hi = self.value = 9;
  };
  EXPECT_THAT(*ReadCells(kOneCellOfEachShard), Each(9));
  EXPECT_EQ(node(2).reads.size(), 1);
}

// Each answer is from a run of its own, until the nodes are asked for the `last` time.
TEST_F(ReadTest, MixesNoAnswersFromBeforeAndAfterAPutBack) {
  for (const int last : {2, 3}) {
    node(1).reads.clear();
    node(2).reads.clear();
    for (const int id : {1, 2}) {
      node(id).delay = 1ms;
      node(id).before_read = [=, this](Node& self, const pb::ReadRequest&) {
        const int asked = static_cast<int>(self.reads.size());
        self.starts = self.value = 10 * last + (asked < last ? 2 * asked + id : 0);
        client_->caller().HangUp(map_.nodes(id - 1).address(), ReadMethod::kChannel);
      };
    }
    EXPECT_THAT(*ReadCells(kOneCellOfEachShard), Each(10 * last));
  }
}

// A node that was running before the read is of the same run as the one that lags or leads.
TEST_F(ReadTest, AsksOnlyOnceThoughNodesStartIfItsOwnKeepRunning) {
  ASSERT_TRUE(ReadCells(kOneCellOfEachShard).ok());
  world_.RunFor(1ms);
  for (const int id : {1, 2}) node(id).starts = id;
  EXPECT_TRUE(ReadCells(kOneCellOfEachShard).ok());
  EXPECT_EQ(node(1).reads.size(), 2);
}

// The second layout has the array in one chunk, but lacks its last steps.
class ThroughALayout : public ScriptedCluster {
 protected:
  ThroughALayout() {
    Layout copy = *entry_.layout;
    copy.array = ArrayId{kArray + 1};
    copy.chunk_shape[0] = 64;
    entry_.layouts.push_back({.layout = std::make_shared<Layout>(copy)});
    entry_.layouts.back().covered.Add(0, 56);
    Resize(64);
    EXPECT_TRUE(world_.Run(RefreshArray(*client_, ArrayId{kArray})).ok());
    for (Node& each : nodes_) each.hi = Raw(kLatest);
  }

  // Old connections end, as they do when the nodes stop.
  void StartRun(std::uint8_t run) {
    for (Node& each : nodes_) each.starts = each.value = run;
    for (const auto& listed : map_.nodes())
      client_->caller().HangUp(listed.address(), ReadMethod::kChannel);
  }
};

TEST_F(ThroughALayout, NoCellsOfTwoRunsAreJoined) {
  StartRun(1);
  node(2).before_read = [this](Node& self, const pb::ReadRequest&) {
    if (self.reads.size() == 1) StartRun(2);
  };
  EXPECT_THAT(*ReadCells({0, 64}), Each(2));
}

TEST_F(ThroughALayout, TheCoverOfAnUndoneRunIsNotFollowed) {
  entry_.layouts.back().covered.Add(0, 64);
  StartRun(1);
  ASSERT_THAT(*ReadCells({0, 64}), Each(1));
  StartRun(1);
  for (Node& each : nodes_) {
    each.before_read = [this](Node& self, const pb::ReadRequest& request) {
      if (self.starts == 1) StartRun(2);
      entry_.layouts.back().covered = {};
      self.value = request.array() == kArray ? 2 : 0;
    };
  }
  EXPECT_THAT(*ReadCells({0, 64}), Each(2));
}

TEST_F(ReadTest, AClusterOfTheReleaseBeforeLastIsNeitherReadNorWritten) {
  SetLevel(Level::kRelease03);
  EXPECT_THAT(ReadCells({0, 1}).status().message(), testing::HasSubstr("upgrade its nodes"));
  EXPECT_THAT(Write({0, 1}).status().message(), testing::HasSubstr("upgrade its nodes"));
  SetLevel(Level::kRelease04);
  EXPECT_TRUE(ReadCells({0, 1}).ok());
  EXPECT_TRUE(Write({0, 1}).ok());
}

TEST_F(ReadTest, StartsAgainIfThatVersionIsGone) {
  node(2).lo = node(2).hi = node(2).value = 9;
  node(1).before_read = [&](Node& self, const pb::ReadRequest& request) {
    self.failure = request.at() != 0 ? Status(Code::kVersionGone, "gone") : Status();
    if (request.at() == 0) return;
    for (Node* each : {&node(1), &node(2)}) each->lo = each->hi = each->value = 12;
  };
  EXPECT_THAT(*ReadCells(kOneCellOfEachShard), Each(12));
}

TEST_F(ReadTest, CellsThatOneNodeCalledDroppedAreNotTakenFromAnotherThatLags) {
  entry_.dropped.Add(0, 2 * kChunk);
  Resize(entry_.spec.shape[0] + 1);  // Moves the log on.
  node(1).failure = Status(Code::kDropped, "dropped");
  EXPECT_EQ(ReadCells({0, 1}).code(), Code::kDropped);
  EXPECT_EQ(ReadCells({kChunk, kChunk + 1}).code(), Code::kDropped);
  EXPECT_THAT(node(2).reads, testing::IsEmpty());
}

TEST_F(ReadTest, APausedOwnerCostsUnderASecondAndOnlyOnce) {
  node(2).value = 2;
  ASSERT_THAT(*ReadCells({0, 1}), Each(0));
  node(1).process->Pause();
  Duration began = world_.now();
  EXPECT_THAT(*ReadCells({0, 1}), Each(2));
  EXPECT_LT(world_.now() - began, 900ms);
  began = world_.now();
  EXPECT_THAT(*ReadCells({0, 1}), Each(2));
  EXPECT_LT(world_.now() - began, 10ms);

  node(1).process->Resume();
  world_.RunFor(1s);
  EXPECT_THAT(*ReadCells({0, 1}), Each(0));
}

TEST_F(ReadTest, SaysWhyItWasTurnedAwayThoughItsLastTryGetsNoAnswer) {
  for (const int id : {1, 2}) node(id).failure = Status(Code::kOtherCluster, "another cluster");
  node(1).before_read = node(2).before_read = [](Node& self, const pb::ReadRequest&) {
    if (self.reads.size() > 2) self.delay = 2 * kTimeout;
  };
  EXPECT_THAT(ReadCells({0, 1}).status().message(), testing::HasSubstr("another cluster"));
}

TEST_F(ReadTest, ADeadOwnerCostsMilliseconds) {
  node(2).value = 2;
  node(1).process->Kill();
  const Duration began = world_.now();
  EXPECT_THAT(*ReadCells({0, 1}), Each(2));
  EXPECT_LT(world_.now() - began, 50ms);
}

TEST_F(ReadTest, ASlowOwnerIsOvertakenAndThenPassedOver) {
  node(1).delay = 5s;
  node(2).value = 2;
  for (int read = 0; read < 10; ++read) EXPECT_THAT(*ReadCells({0, 1}), Each(2));
  EXPECT_LT(world_.now(), 100ms);
  EXPECT_EQ(node(1).reads.size(), 1);
}

TEST_F(ReadTest, NoHedgeGoesToAMemberThatIsBehind) {
  node(1).delay = 200ms;
  client_->view().holders().NoteAnswer(NodeId{2}, 0.5, 1ms, {}, MonotonicTime::max() - 1h);
  EXPECT_TRUE(ReadCells({0, 1}).ok());
  EXPECT_EQ(node(2).reads.size(), 0);
}

TEST_F(ReadTest, HedgesThatDoNotHelpStayWithinTheirBudget) {
  node(2).failure = {Code::kWrongNode, "only the owner asks the archive"};
  for (int read = 0; read < 1000; ++read) {
    node(1).delay = read % 8 == 7 ? 40ms : 0ms;
    EXPECT_TRUE(ReadCells({0, 1}).ok());
  }
  EXPECT_EQ(node(1).reads.size(), 1000);
  EXPECT_NEAR(node(2).reads.size(), 33, 2);
}

TEST_F(ReadTest, TriesTheOtherCopyBeforeItReportsDamage) {
  node(2).value = 2;
  node(1).failure = {Code::kDataLoss, "bad checksum"};
  EXPECT_THAT(*ReadCells({0, 1}), Each(2));
  node(2).failure = node(1).failure;
  EXPECT_EQ(ReadCells({0, 1}).code(), Code::kDataLoss);
  EXPECT_LT(world_.now(), 1s);
}

TEST_F(ReadTest, TakesEachChunkFromAMemberThatHasAGoodCopy) {
  const auto damage = [](std::int64_t chunk) {
    return [chunk](Node& self, const pb::ReadRequest& request) {
      const bool asked = std::ranges::count(request.selections(0).ordinals(), chunk) != 0;
      self.failure = asked ? Status(Code::kDataLoss, "bad checksum") : Status();
    };
  };
  node(1).value = 1;
  node(2).value = 2;
  node(1).before_read = damage(0);
  node(2).before_read = damage(2);
  const auto cells = ReadCells({0, 5 * kChunk, kChunk});
  ASSERT_TRUE(cells.ok()) << cells.status().message();
  EXPECT_THAT(*cells, ElementsAre(2, 2, 1, 2, 1));

  node(2).before_read = damage(0);
  EXPECT_EQ(ReadCells({0, 5 * kChunk, kChunk}).code(), Code::kDataLoss);
}

TEST_F(ReadTest, FailsAtTheDeadlineIfNoMemberAnswers) {
  node(1).process->Pause();
  node(2).process->Kill();
  const Duration began = world_.now();
  EXPECT_EQ(ReadCells({0, 1}).code(), Code::kUnavailable);
  EXPECT_NEAR(Seconds(world_.now() - began), Seconds(kTimeout), 0.3);
}

TEST_F(ReadTest, FollowsANewerMapThatAnAnswerMentions) {
  node(3).value = 3;
  SetWriteSet(0, {3, 1});
  EXPECT_THAT(*ReadCells({0, 1}), Each(0));
  world_.RunFor(100ms);
  EXPECT_THAT(*ReadCells({0, 1}), Each(3));
}

TEST_F(ReadTest, RefreshesTheShapeBeforeItCallsABoxOutOfRange) {
  EXPECT_EQ(ReadCells({64, 65}).code(), Code::kOutOfRange);
  Resize(65);
  EXPECT_TRUE(ReadCells({64, 65}).ok());
}

TEST_F(ReadTest, TakesTheNextStepsFromAHelperUntilTheAdviceLapses) {
  node(1).spread = 1;
  node(3).value = node(4).value = 4;
  EXPECT_THAT(*ReadCells({0, 1}), Each(0));
  EXPECT_THAT(*ReadCells({8, 9}), Each(4));
  EXPECT_THAT(*ReadCells({24, 25}), Each(0));
}

TEST_F(ReadTest, GoesStraightToTheOwnerIfAHelperCannotHelp) {
  node(1).spread = 1;
  ASSERT_TRUE(ReadCells({0, 1}).ok());
  for (const Code code : {Code::kWrongNode, Code::kNotFound, Code::kDataLoss}) {
    node(3).failure = node(4).failure = {code, "cannot help"};
    const Duration began = world_.now();
    EXPECT_THAT(*ReadCells({8, 9}), Each(0));
    EXPECT_LT(world_.now() - began, 2ms);
    EXPECT_FALSE(node(1).reads.back().detour());
  }
  EXPECT_EQ(node(3).reads.size() + node(4).reads.size(), 3);
}

TEST_F(ReadTest, ACrowdedOwnerRedirectsAReadOnlyOnce) {
  node(1).spread = 1;
  node(1).redirects = true;
  node(3).value = node(4).value = 4;
  EXPECT_THAT(*ReadCells({0, 1}), Each(4));
  node(3).failure = node(4).failure = {Code::kWrongNode, "cannot help"};
  EXPECT_THAT(*ReadCells({8, 9}), Each(0));
  EXPECT_THAT(*ReadCells({0, 1}), Each(0));
}

class StreamTest : public ScriptedCluster {
 protected:
  int NextValue(FreshShape shape = FreshShape::kNone) {
    const auto block = world_.Run(sim::ReadNext(*client_, stream_, shape));
    return block.ok() ? std::to_integer<int>(*block->cells) : -static_cast<int>(block.code());
  }
  Task<Status> Declare(std::vector<Box> boxes) { co_return stream_.Declare(boxes, Now()); }
  void DeclareAndFetch(const std::vector<Box>& boxes) {
    ASSERT_TRUE(world_.Run(Declare(boxes)).ok());
    world_.RunFor(1s);
  }
  // Of one byte each.
  std::int64_t BlocksFetched() { return reader_->stats().ahead_bytes; }

  ReadAhead stream_{reader_, ReadAhead::Kind::kDeclared, sim::FetcherFor(*client_)};
};

TEST_F(StreamTest, ABlockFetchedEarlyIsCheckedWhenItIsTaken) {
  DeclareAndFetch({{{0, 1}}, {{1, 2}}});
  EXPECT_EQ(NextValue(), 0);
  EXPECT_TRUE(node(1).reads.back().has_cells());
  node(1).lo = node(1).hi = node(1).value = 5;
  EXPECT_EQ(NextValue(), 5);
  EXPECT_EQ(NextValue(), -Raw(Code::kInvalidArgument));
}

TEST_F(StreamTest, FetchesABoundedNumberOfBlocksAhead) {
  DeclareAndFetch(std::vector<Box>(500, {{0, 1}}));
  EXPECT_GT(BlocksFetched(), 4);
  EXPECT_LT(BlocksFetched(), 50);
  EXPECT_LT(node(1).reads.size(), 50);
  for (int i = 0; i < 500; ++i) ASSERT_EQ(NextValue(), 0);
}

TEST_F(StreamTest, TheFirstBlockGoesAloneAndTheRestFollowUnasked) {
  node(1).delay = node(2).delay = 100ms;
  ASSERT_TRUE(world_.Run(Declare(std::vector<Box>(500, {{0, 1}}))).ok());
  world_.RunFor(50ms);
  EXPECT_EQ(node(1).reads.size(), 1);
  world_.RunFor(1s);
  EXPECT_GT(BlocksFetched(), 4);
}

TEST_F(StreamTest, BlocksWithoutTestimonyAreNotTakenAtOnce) {
  DeclareAndFetch({{{0, 1}}, {{1, 2}}});
  EXPECT_FALSE(stream_.TakeNextNow(FreshShape::kNone, {}, {}));
  EXPECT_EQ(NextValue(), 0);
}

TEST_F(StreamTest, ItsHandleDescribesItUntilTheNextPlainRead) {
  DeclareAndFetch({{{0, 1}}, {{4, 5}}, {{8, 9}}, {{12, 13}}});
  for (int i = 0; i < 4; ++i) {
    ASSERT_EQ(NextValue(), 0);
    EXPECT_THAT(reader_->stats().pattern, testing::StartsWith("declared"));
  }
  ASSERT_TRUE(ReadCells({0, 1}).ok());
  EXPECT_EQ(reader_->stats().pattern, "no pattern yet");
}

TEST_F(StreamTest, ShowsGrowthThatCameAfterTheFetch) {
  DeclareAndFetch({{{0, 1}}, {{64, 65}}, {{99, 100}}});
  Resize(65);
  EXPECT_EQ(NextValue(FreshShape::kAll), 0);
  EXPECT_THAT(reader_->array()->facts()->info.spec.shape, ElementsAre(65));
  EXPECT_EQ(NextValue(), 0);
  EXPECT_EQ(NextValue(), -Raw(Code::kOutOfRange));
}

}  // namespace
}  // namespace upwell
