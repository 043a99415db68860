// Compares excerpts with a plain array, on seeded random chunks and regions.
#include "grid/excerpt.h"

#include <gtest/gtest.h>

#include <random>

#include "grid/points.h"

namespace upwell {
namespace {

TEST(Excerpt, HasTheCellsOfItsRegionsAndFillElsewhere) {
  std::mt19937 random(1);
  const auto below = [&](std::int64_t limit) {
    return static_cast<std::int64_t>(random() % limit);
  };
  for (int i = 0; i < 1000; ++i) {
    const std::size_t size = std::array{1, 2, 4, 8, 3, 16}[below(6)];
    Layout layout{.rank = static_cast<int>(1 + below(4)),
                  .fill_value = std::string(size - 1, 'f') + 'g'};
    for (int dim = 0; dim < layout.rank; ++dim) layout.chunk_shape[dim] = 1 + below(12);
    const Box whole = layout.BoxOf({});
    std::string plain;
    std::string expected;
    for (std::int64_t cell = 0, land = below(whole.cell_count()); cell < whole.cell_count();
         ++cell) {
      plain += cell < land && i % 2 == 0
                   ? layout.fill_value
                   : std::string(size, cell < land ? 'l' : static_cast<char>(random()));
      expected += layout.fill_value;
    }
    Regions regions(1 + below(4), whole);
    for (Box& region : regions) {
      for (int dim = 0; dim < layout.rank; ++dim) {
        region[dim].stop = 1 + below(region[dim].stop);
        region[dim].start = below(region[dim].stop);
      }
      for (const std::int64_t cell : OffsetsOf(region, whole, 0))
        expected.replace(cell * size, size, plain, cell * size, size);
    }
    const ChunkCells cells = ChunkCells(Bytes::Copy(plain)).WithoutLand(layout.cell_bytes());
    const std::optional<ChunkCells> excerpt = ExcerptOf(layout, cells, regions);
    ASSERT_EQ(excerpt.has_value(), size != 3 && size != 16) << i;
    if (excerpt) {
      ASSERT_EQ(excerpt->Plain().text(), expected) << i;
    }
  }
}

TEST(Excerpt, ARegionSpansItsCutWithinTheChunk) {
  const Layout layout{.rank = 2, .chunk_shape = {10, 100}, .fill_value = "f"};
  const Box region = RegionOf(layout, Cuts(layout, {{23, 25}, {310, 400, 40}})[0]);
  EXPECT_EQ(region, (Box{{3, 5}, {10, 91}}));
  EXPECT_TRUE(IsInOneOf(region, {{{0, 1}, {0, 1}}, {{3, 5}, {10, 91}}}));
  EXPECT_FALSE(IsInOneOf(region, {{{3, 5}, {10, 90}}, {{4, 5}, {0, 100}}}));
}

}  // namespace
}  // namespace upwell
