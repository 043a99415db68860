// How widely a node advises readers to spread, under loads of each kind.
#include "placement/load_meter.h"

#include <gtest/gtest.h>

#include <deque>

namespace upwell {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  // Four seconds in which each reader asks for a tile, at a step of its own or all at one. The
  // other nodes have `others` times this one's load.
  LoadMeter::Spread Play(int readers, int tiles, bool one_step, double others) {
    LoadMeter::Spread advice;
    for (int i = 0; i < 400; ++i, now_ += 10ms) {
      meter_.NoteMean(others * meter_.Load(now_), 16, now_);
      ChunkKey chunk{ArrayId{1}, one_step ? 7U : i};
      chunk.tile[0] = i % tiles;
      advice = meter_.Note(layout_, chunk, ReaderId(i % readers), 1000, {}, now_);
    }
    return advice;
  }

  Layout layout_;
  LoadMeter meter_{24};
  MonotonicTime now_{1h};
};

TEST_F(LoadMeterTest, APopularTileWidensThoughItsReadersAreAtDifferentSteps) {
  EXPECT_EQ(Play(101, 1, false, 0.35).width, 4);
}

TEST_F(LoadMeterTest, OnlyAVeryPopularTileIsWorthCopiesThatDisplaceOthers) {
  EXPECT_EQ(Play(101, 1, true, 1).width, 2);
  meter_.NoteMemory(true);
  EXPECT_EQ(Play(101, 1, true, 1).width, 0);
  EXPECT_EQ(Play(101, 1, true, 0.35).width, 4);
}

TEST_F(LoadMeterTest, SweepsAreWorthCopiesThatDisplaceOthersOnlyIfSheddingIsNotEnough) {
  meter_.NoteMemory(true);
  EXPECT_EQ(Play(101, 1, false, 0.35).width, 0);
  for (int period = 0; period < 2; ++period) {
    for (int i = 0; i < 100; ++i) meter_.NoteWait(true);
    meter_.NoteMean(meter_.Load(now_), 16, now_ += 4s);
  }
  EXPECT_EQ(Play(101, 1, false, 0.35).width, 4);
}

TEST_F(LoadMeterTest, AFewBusyReadersAreNotSpread) { EXPECT_EQ(Play(5, 1, true, 0).width, 0); }

TEST_F(LoadMeterTest, ANodeLikeTheOthersKeepsItsReaders) {
  EXPECT_EQ(Play(101, 4, false, 1).width, 0);
  EXPECT_EQ(meter_.shed(), 0);
}

TEST_F(LoadMeterTest, ANodeWithManyWarmTilesShedsTheirReadersOnlyIfTheyFindItLate) {
  EXPECT_EQ(Play(101, 4, false, 0.7).width, 0);
  for (int i = 0; i < 100; ++i) meter_.NoteWait(true);
  meter_.NoteMean(meter_.Load(now_), 16, now_ += 4s);
  EXPECT_EQ(Play(101, 4, false, 0.7).width, 1);
}

// Its readers are late as far as it has more than nine tenths of what it can send, and report that
// with their next read, 2 s later.
TEST_F(LoadMeterTest, ANodeShedsUntilItKeepsUpAndNoFurther) {
  std::deque<double> reports(4);
  for (const double demand : {1.2, 2.0, 3.0, 0.8}) {
    for (int beat = 0; beat < 120; ++beat, now_ += 500ms) {
      const double load = demand * (1 - meter_.shed());
      reports.push_back(std::clamp((load - 0.9) * 2, 0.0, 1.0));
      for (int i = 0; i < 100; ++i) meter_.NoteWait(i < 100 * reports.front());
      reports.pop_front();
      meter_.NoteMean(1, 16, now_);
      if (beat >= 60) EXPECT_NEAR(load, std::min(demand, 0.95), 0.1) << demand;
    }
  }
}

TEST_F(LoadMeterTest, ACrowdAtOneStepLeavesItsShardButSweepsDoNot) {
  layout_.shard_strides[0] = 1;
  EXPECT_FALSE(Play(101, 50, false, 1).crowded);
  EXPECT_TRUE(Play(101, 50, true, 0.1).crowded);
}

}  // namespace
}  // namespace upwell
