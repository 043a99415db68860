// Tests of a set of extents, against a bit for each byte.
#include "base/extent_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace upwell {
namespace {

TEST(ExtentSet, AgreesWithABitForEachByte) {
  std::mt19937 random(1);
  std::vector<bool> bits(200);
  ExtentSet set;
  for (int i = 0; i < 20'000; ++i) {
    const Extent extent{static_cast<int>(random() % 190), static_cast<int>(1 + (random() % 8))};
    const auto first = bits.begin() + extent.offset;
    const auto count = std::count(first, first + extent.size_bytes, true);
    ASSERT_EQ(set.Touches(extent), count > 0);
    ASSERT_EQ(set.Covers(extent), count == extent.size_bytes);
    count == 0 ? set.Add(extent) : set.Remove(extent);
    std::fill_n(first, extent.size_bytes, count == 0);
    ASSERT_EQ(set.size_bytes(), std::count(bits.begin(), bits.end(), true));

    std::optional<Extent> fit;
    std::optional<Extent> below;
    for (auto at = bits.begin(); (at = std::find(at, bits.end(), true)) != bits.end();) {
      const Extent run{at - bits.begin(), std::find(at, bits.end(), false) - at};
      at += run.size_bytes;
      ASSERT_EQ(set.From(run.end() - 1), run);
      if (run.size_bytes >= extent.size_bytes) {
        if (!fit || run.size_bytes < fit->size_bytes) fit = run;
      } else if (!below || run.size_bytes >= below->size_bytes) {
        below = run;
      }
    }
    ASSERT_EQ(set.BestFit(extent.size_bytes), fit);
    ASSERT_EQ(set.LargestBelow(extent.size_bytes), below);
  }
}

}  // namespace
}  // namespace upwell
