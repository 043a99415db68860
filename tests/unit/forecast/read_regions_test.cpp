// When the regions that a tile's readers want count as known.
#include "forecast/read_regions.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

struct TileOfRows : ReadRegions {
  void Read(std::int64_t start, std::int64_t stop, int times = 1, bool guess = false) {
    const Layout layout{.rank = 1, .chunk_shape = {1000}, .fill_value = "f"};
    while (times-- > 0) OnRead(layout, {Range{start, stop}}, guess);
  }
  std::size_t SettledCount() const { return Settled() ? Settled()->size() : 0; }
};

TEST(ReadRegions, SettleOnlyWhileReadsKeepWithinThem) {
  TileOfRows tile;
  tile.Read(0, 100, 2);
  EXPECT_EQ(tile.SettledCount(), 0U);
  tile.Read(10, 20, 10);
  EXPECT_EQ(tile.SettledCount(), 1U);
  const auto serial = tile.serial();
  tile.Read(500, 600);
  EXPECT_EQ(tile.SettledCount(), 0U);
  EXPECT_NE(tile.serial(), serial);
  tile.Read(450, 650, 10);
  EXPECT_EQ(tile.SettledCount(), 2U);
}

TEST(ReadRegions, StopSettlingWhereWholeChunksAreReadNowAndThen) {
  TileOfRows tile;
  std::size_t settled = 0;
  for (int i = 0; i < 50; ++i) {
    tile.Read(0, 100, 200);
    settled += tile.SettledCount();
    tile.Read(0, 1000);
    EXPECT_EQ(tile.SettledCount(), 0U);
  }
  EXPECT_EQ(settled, 2U);
}

TEST(ReadRegions, GrowForGuessesOnlyIfThoseKeepComing) {
  TileOfRows tile;
  for (int i = 0; i < 50; ++i) {
    tile.Read(0, 100, 10);
    tile.Read(200 + i, 300 + i, 1, /*guess=*/true);
    ASSERT_EQ(tile.SettledCount(), 1U);
  }
  tile.Read(700, 800, 20, /*guess=*/true);
  EXPECT_EQ(tile.SettledCount(), 2U);
}

}  // namespace
}  // namespace upwell
