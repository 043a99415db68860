#include "grid/slabs.h"

#include <gtest/gtest.h>

#include <random>

namespace upwell {
namespace {

TEST(Slabs, TileTheRegionWithinTheMemory) {
  std::mt19937 random(1);
  const auto draw = [&](std::int64_t most) {
    return 1 + static_cast<std::int64_t>(random() % most);
  };
  for (int round = 0; round < 500; ++round) {
    SCOPED_TRACE(round);
    Layout from{.rank = 3, .order_dim = round % 3, .fill_value = "ab"};
    Layout to = from;
    Box region;
    for (int dim = 0; dim < 3; ++dim) {
      from.chunk_shape[dim] = draw(12);
      to.chunk_shape[dim] = draw(6);
      const std::int64_t start = dim == to.order_dim ? draw(5) : 0;
      region.push_back({start, start + draw(15)});
    }
    const std::int64_t max_bytes = draw(3000);
    std::vector<int> visits(20 * 20 * 20);
    std::int64_t cells = 0;
    Slabs slabs(from, to, region, max_bytes);
    while (const auto next = slabs.Next()) {
      const Box& slab = *next;
      EXPECT_LE(slab.cell_count() * 2, std::max(max_bytes, to.chunk_bytes()));
      for (int dim = 0; dim < 3; ++dim) {
        ASSERT_TRUE(region[dim].start <= slab[dim].start && slab[dim].stop <= region[dim].stop);
        EXPECT_TRUE(dim == to.order_dim || slab[dim].start % to.chunk_shape[dim] == 0);
      }
      for (auto i = slab[0].start; i < slab[0].stop; ++i) {
        for (auto j = slab[1].start; j < slab[1].stop; ++j) {
          for (auto k = slab[2].start; k < slab[2].stop; ++k, ++cells)
            ASSERT_EQ(++visits[(i * 20 + j) * 20 + k], 1);
        }
      }
    }
    EXPECT_EQ(cells, region.cell_count());
  }
}

TEST(Slabs, MeetFewChunksOfEitherLayout) {
  const Layout series{.rank = 3, .chunk_shape = {1024, 1, 1}, .fill_value = "a"};
  const Layout maps{.rank = 3, .chunk_shape = {1, 3000, 3000}, .fill_value = "a"};
  Box region;
  for (const std::int64_t stop : {2, 3000, 3000}) region.push_back({0, stop});
  for (Slabs slabs : {Slabs(series, maps, region, 1 << 28), Slabs(maps, series, region, 1 << 28)}) {
    std::int64_t cells = 0;
    while (const auto slab = slabs.Next()) {
      ASSERT_LE((*slab)[1].count() * (*slab)[2].count(), 16'384);
      cells += slab->cell_count();
    }
    EXPECT_EQ(cells, region.cell_count());
  }
}

}  // namespace
}  // namespace upwell
