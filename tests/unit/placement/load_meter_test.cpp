// How widely a node advises readers to spread, under loads of each kind.
#include "placement/load_meter.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

class LoadMeterTest : public testing::Test {
 protected:
  // Four seconds in which each reader asks for a tile, at a step of its own or all at one. The
  // other nodes have `others` times this one's load.
  LoadMeter::Spread Play(int readers, int tiles, bool one_step, double others) {
    LoadMeter::Spread advice;
    for (int i = 0; i < 400; ++i, now_ += 10ms) {
      const double own = meter_.Load(now_);
      meter_.NoteMean(others * own, own, 16, now_);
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
  EXPECT_GT(meter_.shed(), 0);
}

TEST_F(LoadMeterTest, AFewBusyReadersAreNotSpread) { EXPECT_EQ(Play(5, 1, true, 0).width, 0); }

TEST_F(LoadMeterTest, ANodeLikeTheOthersKeepsItsReaders) {
  EXPECT_EQ(Play(101, 4, false, 1).width, 0);
  EXPECT_EQ(meter_.shed(), 0);
}

TEST_F(LoadMeterTest, ANodeWithManyWarmTilesShedsSomeOfTheirReaders) {
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Play(101, 4, false, 0.7).width, 1);
  EXPECT_GT(meter_.shed(), 0.3);
}

TEST_F(LoadMeterTest, ANodeShedsUntilItIsNearTheMeanAndNoFurther) {
  constexpr double kMeanBytes = 4e6;  // In the meter's memory of 4 s.
  for (const double means : {1.5, 2.5, 4.0, 1.0}) {
    for (int beat = 0; beat < 120; ++beat, now_ += 500ms) {
      meter_.NoteSentToPeers(std::llround(means * (1 - meter_.shed()) * kMeanBytes / 8), now_);
      meter_.NoteMean(kMeanBytes, meter_.Load(now_), 16, now_);
      if (beat >= 60) EXPECT_NEAR(means * (1 - meter_.shed()), std::min(means, 1.15), 0.1) << means;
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
