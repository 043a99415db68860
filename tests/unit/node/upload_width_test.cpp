// Tests of how many shards go at once, against archives that are distant or full.
#include "node/writeback/upload_width.h"

#include <gtest/gtest.h>

#include "base/units.h"

namespace upwell {
namespace {

// Uploads waves of shards, each of which would take a second alone. The archive has room for
// `room` at that speed. Gives the mean width.
double MeanWidth(std::int64_t room) {
  constexpr int kWaves = 200;
  UploadWidth width(32);
  MonotonicTime now{};
  double sum = 0;
  for (int wave = 0; wave < kWaves; ++wave) {
    const std::int64_t shards = width.shards();
    const MonotonicTime began = now;
    now += Duration(1s) * std::max(shards, room) / room;
    for (std::int64_t i = 0; i < shards; ++i) width.OnUploaded(64 * kMiB, began, now);
    sum += static_cast<double>(shards);
  }
  return sum / kWaves;
}

TEST(UploadWidth, GrowsWhileTheArchiveHasRoom) {
  EXPECT_GT(MeanWidth(1000), 31);
  EXPECT_NEAR(MeanWidth(8), 8, 1);
}

TEST(UploadWidth, LeavesAFullArchiveToItsReaders) { EXPECT_LT(MeanWidth(1), 1.05); }

}  // namespace
}  // namespace upwell
