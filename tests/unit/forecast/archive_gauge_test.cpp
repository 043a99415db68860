// What a node concludes from the time that its reads of the archive take.
#include "forecast/archive_gauge.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace upwell {
namespace {

class ArchiveGaugeTest : public testing::Test {
 protected:
  void Read(int count, Duration took) {
    for (int i = 0; i < count; ++i) gauge_.OnRead(128 * kKiB, took, 0, now_ += 5ms);
  }

  ArchiveGauge gauge_;
  MonotonicTime now_{};
};

TEST_F(ArchiveGaugeTest, AStandingQueueTakesTheSlackAndItsEndGivesItBack) {
  Read(2, 20ms);
  Read(300, 70ms);
  EXPECT_LT(gauge_.slack(), 0.03);
  Read(300, 21ms);
  EXPECT_GE(gauge_.slack(), 1);
}

TEST_F(ArchiveGaugeTest, TheDepthSettlesWhereTheArchiveIsBusyAndItsQueueShort) {
  constexpr double kDepthThatFillsIt = 32;
  for (int read = 0; read < 3000; ++read) {
    const double depth = gauge_.depth();
    const auto took = 20'000us * std::max(depth / kDepthThatFillsIt, 1.0);
    gauge_.OnRead(128 * kKiB, std::chrono::duration_cast<Duration>(took),
                  static_cast<int>(depth) + 1, now_ += 1ms);
    if (read > 1000) ASSERT_NEAR(depth / kDepthThatFillsIt, 1.1, 0.1);
  }
  EXPECT_TRUE(gauge_.can_spare());
}

TEST_F(ArchiveGaugeTest, ABurstLeavesRoomForSmallCopiesAndAStandingQueueDoesNot) {
  Read(50, 20ms);
  Read(20, 35ms);
  EXPECT_GT(gauge_.depth(), 1);
  Read(300, 70ms);
  EXPECT_LT(gauge_.depth(), 0.2);
}

TEST_F(ArchiveGaugeTest, OnePromptReadDoesNotEndSaturation) {
  Read(2, 20ms);
  Read(300, 70ms);
  Read(1, 20ms);
  EXPECT_TRUE(gauge_.saturated());
}

TEST_F(ArchiveGaugeTest, AFewVeryQuickReadsDoNotMakeTheRestSeemQueued) {
  Read(3, 3ms);
  Read(300, 20ms);
  EXPECT_GE(gauge_.slack(), 1);
}

TEST_F(ArchiveGaugeTest, NorDoReadsThatContinueOthers) {
  for (int round = 0; round < 30; ++round) {
    gauge_.OnRead(128 * kKiB, 9ms, 0, now_, true);
    Read(20, 20ms);
  }
  EXPECT_GE(gauge_.slack(), 1);
}

TEST_F(ArchiveGaugeTest, NorDoManyThatACacheAnswered) {
  for (int round = 0; round < 30; ++round) {
    Read(2, 300us);
    Read(20, 20ms);
  }
  EXPECT_GE(gauge_.slack(), 1);
}

}  // namespace
}  // namespace upwell
