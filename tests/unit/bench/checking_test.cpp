// The driver must catch every wrong cell, and accept every answer that the promises allow.
#include <gtest/gtest.h>

#include <algorithm>

#include "bench/ledger.h"
#include "bench/values.h"
#include "grid/copy.h"
#include "unit/bench/fixtures.h"

namespace upwell::bench {
namespace {

std::vector<std::byte> ValuesOf(const Box& box, std::int64_t cell_bytes = 4, double land = 0) {
  Layout layout;
  layout.fill_value.assign(cell_bytes, '\xff');
  std::vector<std::byte> cells(box.cell_count() * cell_bytes);
  MakeValues(layout, land, box, cells);
  return cells;
}

TEST(Values, DependOnTheCellAndNotOnTheBox) {
  const Box whole{{0, 6}, {0, 40}};
  const Box part{{1, 6, 2}, {3, 33, 5}};
  for (const std::int64_t size : {1, 2, 4, 7, 16}) {
    std::vector<std::byte> cut(part.cell_count() * size);
    CopyCells(part, whole, ValuesOf(whole, size, 0.5).data(), part, cut.data(), size);
    EXPECT_EQ(cut, ValuesOf(part, size, 0.5));
  }
}

TEST(Values, HoldTheFillValueOnTheShareThatIsLand) {
  const std::vector<std::byte> cells = ValuesOf({{0, 1024}, {0, 1024}}, 4, 0.3);
  const std::span words(reinterpret_cast<const std::uint32_t*>(cells.data()), cells.size() / 4);
  EXPECT_NEAR(std::ranges::count(words, UINT32_MAX), 0.3 * words.size(), 0.05 * words.size());
}

class Checking : public testing::Test {
 protected:
  Workload workload_ = *Parse(kHeader + ClientLine("job", ""));
  Ledger ledger_{workload_};
};

TEST_F(Checking, CatchesAFlippedBitAndTheWrongPlace) {
  const Box box{{1, 2}, {0, 8}};
  std::vector<std::byte> cells = ValuesOf(box);
  EXPECT_EQ(ledger_.CountWrong(box, cells, 0s), 0);
  cells[9] ^= std::byte{1};
  EXPECT_EQ(ledger_.CountWrong(box, cells, 0s), 1);
  EXPECT_EQ(ledger_.CountWrong(box, ValuesOf({{2, 3}, {0, 8}}), 0s), 8);
}

TEST_F(Checking, AllowsFillOnlyUntilAWriteIsAcknowledged) {
  const Box box{{3, 5}, {0, 16, 2}};
  std::vector<std::byte> fill(box.cell_count() * 4);
  FillCells(fill, workload_.layout.fill_value);
  const Box written{{4, 5}, {0, 16, 3}};
  ledger_.Acknowledge(written, 2s);
  EXPECT_EQ(ledger_.CountWrong(box, fill, 1s), 8);      // The preloaded step.
  EXPECT_EQ(ledger_.CountWrong(box, fill, 3s), 8 + 3);  // Cells 0, 6 and 12 too.
  EXPECT_EQ(ledger_.WrittenChunks(), (std::vector<Box>{{{4, 5}, {0, 8}}, {{4, 5}, {8, 16}}}));
}

}  // namespace
}  // namespace upwell::bench
