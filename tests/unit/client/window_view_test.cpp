// What a client takes through a window, and when it must not.
#include "client/window_view.h"

#include <gtest/gtest.h>

#include <numeric>

#include "grid/copy.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

constexpr std::size_t kSlots = 4096;

// Runs a step of the node's in the middle of each copy.
struct Interrupted final : ForeignMemory {
  MonotonicTime Now() const override { return real->Now(); }
  bool Copy(std::span<const Span> spans, std::byte* out) const override {
    const bool copied = real->Copy(spans, out);
    (*step)();
    return copied;
  }

  std::unique_ptr<ForeignMemory> real;
  const std::function<void()>* step = nullptr;
};

// Each cell holds its place in the array, but every fifth chunk is all fill.
class WindowViewTest : public testing::Test {
 protected:
  void Furnish(const Coords& chunk_shape) {
    layout_ = {.array = ArrayId{7},
               .rank = 3,
               .chunk_shape = chunk_shape,
               .fill_value = std::string(4, '\xff')};
    whole_ = {{0, 2 * chunk_shape[0]}, {0, 2 * chunk_shape[1]}, {0, 2 * chunk_shape[2]}};
    cells_.resize(whole_.cell_count());
    std::iota(cells_.begin(), cells_.end(), 0);
    writer_.Vouch(Version{9}, Now() + 1s);
    writer_.ShowArray(layout_.array, {.shape_version = Version{2}});
    const Cuts cuts(layout_, whole_);
    for (std::int64_t i = 0; i < cuts.size(); ++i) {
      const auto [chunk, box] = cuts[i];
      const Bytes image = Bytes::Allocate(layout_.chunk_bytes());
      if (i % 5 == 4) {
        FillCells({image.mutable_data(), image.size()}, layout_.fill_value);
        CopyCells(box, box, image.data(), whole_, BytesIn(cells_), 4);
      }
      CopyCells(box, whole_, BytesIn(cells_), box, image.mutable_data(), 4);
      writer_.ShowImage(chunk, Version{3}, i % 5 == 4 ? Bytes() : image);
    }
  }

  // Checks the cells if it reads them, and that it leaves the buffer alone if not.
  bool Read(const Box& box, Version shape_version = {}) {
    std::vector<std::uint32_t> got(box.cell_count());
    std::vector<std::uint32_t> expected = got;
    Holding holding(layout_, std::span(&box, 1), BytesIn(got));
    Share& share = holding.shares.front();
    share.parcel.bytes = holding.bytes;
    const bool read = view_.Read(holding, share, shape_version);
    if (read) CopyCells(box, whole_, BytesIn(cells_), box, BytesIn(expected), 4);
    EXPECT_EQ(got, expected) << ToString(box);
    EXPECT_EQ(Raw(share.history.lo), read ? 3 : 0);
    EXPECT_EQ(Raw(share.history.hi), read ? 9 : 0);
    return read;
  }

  static std::byte* BytesIn(std::vector<std::uint32_t>& cells) {
    return reinterpret_cast<std::byte*>(cells.data());
  }

  std::unique_ptr<ForeignMemory> Open() {
    auto memory = std::make_unique<Interrupted>();
    memory->real = *world_.memory_sharing().Open(offer_->ticket);
    memory->pages = memory->real->pages;
    memory->step = &during_copy_;
    return memory;
  }

  sim::World world_;
  std::unique_ptr<MemoryOffer> offer_ =
      *world_.memory_sharing().Offer(WindowWriter::BytesFor(kSlots), NoteRing::Bytes());
  WindowWriter writer_{offer_->pages.board, kSlots};
  std::function<void()> during_copy_ = [] {};
  WindowView view_{Open()};
  Layout layout_;
  Box whole_;
  std::vector<std::uint32_t> cells_;
  const Box corner_{{0, 1}, {0, 2}, {0, 2}};
};

TEST_F(WindowViewTest, AnyBoxOfAnyChunksGivesTheRightCells) {
  sim::Dice& dice = world_.dice();
  int read = 0;
  for (int shape = 0; shape < 40; ++shape) {
    Furnish({dice.OneOf({1, 3}), dice.OneOf({1, 5, 40}), dice.OneOf({1, 7, 300, 1500})});
    for (int i = 0; i < 25; ++i) {
      Box box = whole_;
      for (int dim = 0; dim < box.rank(); ++dim) {
        if (dice.Chance(0.3)) continue;
        box[dim].start = dice.Between(0, box[dim].stop - 1);
        box[dim].stop = dice.Between(box[dim].start + 1, box[dim].stop);
        box[dim].step = dice.OneOf({1, 1, 2, 11, 1200});
      }
      read += Read(box) ? 1 : 0;
    }
  }
  EXPECT_GT(read, 800);
}

TEST_F(WindowViewTest, WhateverIsHiddenDuringTheCopySpoilsIt) {
  const ChunkKey first{.array = ArrayId{7}};
  for (const std::function<void()>& step : std::vector<std::function<void()>>{
           [&] { writer_.HideImage(first); },
           [&] { writer_.ShowImage(first, Version{4}, Bytes::Allocate(layout_.chunk_bytes())); },
           [&] { writer_.HideArrays(); },
           [&] { writer_.HideAll(); },
           [&] { writer_.Vouch(Version{9}, MonotonicTime::min()); },
           [&] { world_.RunFor(2s); },
       }) {
    Furnish({1, 4, 4});
    ASSERT_TRUE(Read(corner_));
    during_copy_ = step;
    EXPECT_FALSE(Read(corner_));
    during_copy_ = [] {};
  }
}

TEST_F(WindowViewTest, TheNodeJudgesAnotherShapeAndDroppedSteps) {
  Furnish({1, 4, 4});
  EXPECT_TRUE(Read(corner_, Version{2}));
  EXPECT_FALSE(Read(corner_, Version{1}));
  writer_.ShowArray(layout_.array, {.shape_version = Version{2}, .dropped_below = 1});
  EXPECT_FALSE(Read(corner_));
  EXPECT_TRUE(Read({{1, 2}, {4, 6}, {4, 6}}));
}

}  // namespace
}  // namespace upwell
