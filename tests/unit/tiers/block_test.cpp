// Tests of the stored form of cells.
#include "tiers/common/block.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "unit/tiers/test_data.h"

namespace upwell {
namespace {

constexpr std::uint64_t kSeal = 7;

Bytes Ramp(std::size_t cells) {
  std::vector<float> values(cells);
  for (std::size_t i = 0; i < cells; ++i) values[i] = 280 + (static_cast<float>(i) / 64);
  return Bytes::Copy(std::as_bytes(std::span(values)));
}

TEST(Block, RoundTripsAnySizeCellAndCodec) {
  sim::Dice dice(1);
  for (int round = 0; round < 400; ++round) {
    const auto cell_bytes = dice.OneOf<std::int64_t>({1, 2, 4, 8, 12, 255, 256, 1000});
    const std::int64_t size = cell_bytes * dice.Between(0, dice.OneOf({40, 300'000}) / cell_bytes);
    const Bytes cells = dice.Chance(0.5) ? Noise(round, size) : Ramp(size).Slice(0, size);
    const Codec codec = dice.OneOf({Codec::kNone, Codec::kZstd, Codec::kLz4});
    const Bytes block = EncodeBlock(cells, codec, cell_bytes, kSeal);
    EXPECT_LE(block.size(), cells.size() + 16);
    const Result<Bytes> decoded = DecodeBlock(block, size, kSeal);
    ASSERT_TRUE(decoded.ok()) << round;
    ASSERT_TRUE(decoded->text() == cells.text()) << round;
  }
}

TEST(Block, CompressesAFieldThatIsPartNoise) {
  const Bytes cells = Bytes::Join(std::array{Noise(1, 128 * kKiB), Ramp(32 * kKiB)});
  for (const Codec codec : {Codec::kZstd, Codec::kLz4}) {
    EXPECT_LT(EncodeBlock(cells, codec, 4, kSeal).size(), cells.size() * 3 / 4);
  }
}

TEST(Block, DifferencesShrinkASmoothFieldAndGiveBackAnyCells) {
  const Bytes ramp = Ramp(32 * kKiB);
  EXPECT_LT(EncodeBlock(ramp, Codec::kZstdOfDifferences, 4, kSeal).size(),
            EncodeBlock(ramp, Codec::kZstd, 4, kSeal).size());
  const Bytes cells = Bytes::Join(std::array{Noise(1, 16 * kKiB), ramp});
  for (const int cell_bytes : {1, 2, 4, 8, 16}) {
    const Bytes block = EncodeBlock(cells, Codec::kZstdOfDifferences, cell_bytes, kSeal);
    EXPECT_EQ(block.size() < cells.size(), cell_bytes >= 2 && cell_bytes <= 8);
    const Result<Bytes> decoded = DecodeBlock(block, SizeOf(cells), kSeal);
    ASSERT_TRUE(decoded.ok()) << cell_bytes;
    EXPECT_TRUE(decoded->text() == cells.text()) << cell_bytes;
  }
}

Layout PackedRow(std::int64_t cells) {
  return {.rank = 1,
          .chunk_shape = {cells},
          .fill_value = std::string(4, 0),
          .codec = Codec::kZstd,
          .packs = true};
}

// 65,536 cells.
template <typename Next>
Bytes RowOf(Next next) {
  std::vector<std::uint32_t> cells(1 << 16);
  for (std::uint32_t i = 0; i < cells.size(); ++i) cells[i] = next(i);
  return Bytes::Copy(std::as_bytes(std::span(cells)));
}

TEST(Block, AnImageIsPackedUnlessItsCellsRepeatOrAreNoise) {
  const Layout layout = PackedRow(1 << 16);
  const std::uint64_t seal = ImageSeal({}, Version{1});
  sim::Dice dice(1);
  std::int64_t walker = 1 << 20;
  const auto walk = [&](auto i) { return i % 300 < 90 ? 0 : walker += dice.Between(-500, 500); };
  const auto category = [](auto i) { return i % 7 * 1000; };
  const auto noise = [&](auto) { return dice.Between(0, UINT32_MAX); };
  for (const auto& [cells, packs] :
       {std::pair(RowOf(walk), true), {RowOf(category), false}, {RowOf(noise), false}}) {
    const Bytes block = EncodeImage(layout, {}, Version{1}, cells);
    EXPECT_LE(block.size(), EncodeBlock(cells, Codec::kZstd, 4, seal).size());
    EXPECT_EQ(LengthOfBlock(Bytes::Join(std::array{block, block}).span()), block.size());
    EXPECT_TRUE(DecodeBlock(block, SizeOf(cells), seal)->text() == cells.text());
    const ChunkCells image = *DecodeImage(layout, block, seal);
    EXPECT_EQ(image.is_packed(), packs);
    EXPECT_TRUE(EncodeImage(layout, {}, Version{1}, image).text() == block.text());
    EXPECT_EQ(DecodeImage(layout, block, seal + 1).code(), Code::kDataLoss);
    EXPECT_EQ(DecodeImage(PackedRow(1 << 15), block, seal).code(), Code::kDataLoss);
  }
}

TEST(Block, APlainImageIsCopiedOnlyIfItsBufferMayBeBorrowed) {
  const std::uint64_t seal = ImageSeal({}, Version{1});
  for (const std::int64_t size : {2 * kMiB, 17 * kMiB}) {
    const Layout layout = PackedRow(size / 4);
    const Bytes cells = Noise(1, size);
    const Bytes block = EncodeImage(layout, {}, Version{1}, cells);
    const Bytes decoded = DecodeImage(layout, block, seal)->bytes();
    EXPECT_TRUE(decoded.text() == cells.text());
    EXPECT_EQ(decoded.data() == block.data() + kTombstoneBytes, size > 2 * kMiB);
    EXPECT_EQ(DecodeImage(layout, block, seal + 1).code(), Code::kDataLoss);
  }
}

TEST(Block, APackedImageOfFillHasNone) {
  for (const std::uint32_t value : {0, 1}) {
    const Bytes cells = RowOf([&](auto) { return value; });
    const ChunkCells image(PackedCells::Pack(cells.span(), 4).value());
    EXPECT_EQ(EncodeImage(PackedRow(1 << 16), {}, Version{1}, image).empty(), value == 0);
  }
}

TEST(Block, RefusesEveryFlippedBitAndEveryCut) {
  const Bytes cells = Ramp(500);
  for (const Codec codec : {Codec::kNone, Codec::kZstd}) {
    const Bytes block = EncodeBlock(cells, codec, 4, kSeal);
    for (std::size_t i = 0; i < block.size(); ++i) {
      const Bytes damaged = Bytes::Copy(block.span());
      damaged.mutable_data()[i] ^= std::byte{1} << (i % 8);
      EXPECT_EQ(DecodeBlock(damaged, SizeOf(cells), kSeal).code(), Code::kDataLoss);
      EXPECT_EQ(VerifyBlock(block.Slice(0, i), kSeal).code(), Code::kDataLoss);
    }
  }
}

TEST(Block, RefusesASoundBlockOfAnotherChunkVersionOrSize) {
  const std::uint64_t seal = ImageSeal(Chunk(1, 2), Version{3});
  const Bytes block = EncodeBlock(Ramp(100), Codec::kZstd, 4, seal);
  EXPECT_TRUE(DecodeBlock(block, 400, seal).ok());
  EXPECT_FALSE(DecodeBlock(block, 404, seal).ok());
  EXPECT_FALSE(DecodeBlock(block, 400, ImageSeal(Chunk(1, 2), Version{4})).ok());
  EXPECT_FALSE(DecodeBlock(block, 400, ImageSeal(Chunk(1, 2, 1), Version{3})).ok());
}

}  // namespace
}  // namespace upwell
