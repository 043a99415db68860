// Compares every form of a chunk's cells with a plain array, on seeded random land and boxes.
#include "grid/chunk_cells.h"

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "grid/copy.h"
#include "grid/land.h"
#include "grid/points.h"
#include "instruction_sets.h"

namespace upwell {
namespace {

constexpr int kCases = 1000;  // As many again are packed.

class Case {
 public:
  explicit Case(int seed) : random_(seed) {
    layout.fill_value = Noise(std::array{1, 2, 3, 4, 4, 4, 8, 16}[Between(0, 7)]);
    for (std::int64_t dims = Between(1, 4); dims > 0; --dims) {
      const std::int64_t start = Between(0, 50);
      whole.push_back({start, start + (dims == 1 ? Between(1, 300) : Between(1, 6))});
    }
    const std::int64_t form = Between(0, 9);
    const std::string land = form < 5 ? layout.fill_value : Noise(layout.cell_bytes());
    const std::size_t bytes = whole.cell_count() * layout.cell_bytes();
    const std::int64_t longest = Between(1, 300);
    for (bool is_land = Between(0, 1) == 0; plain.size() < bytes; is_land = !is_land) {
      for (std::int64_t run = Between(1, longest); run > 0 && plain.size() < bytes; --run)
        plain += is_land || form == 0 || form == 9 ? land : Noise(layout.cell_bytes());
    }
    if (form != 0) cells = ChunkCells(Bytes::Copy(plain)).WithoutLand(layout.cell_bytes());
    if (seed >= kCases && HasIntegerSize(layout.cell_bytes())) Pack();
  }

  // The same cells in the packed form, with smooth stretches among the noise.
  void Pack() {
    for (std::size_t at = 0; at < plain.size(); ++at) {
      if (at / 3000 % 2 == 0 && at % layout.cell_bytes() != 0) plain[at] = 1;
    }
    const Bytes room = Bytes::Allocate(2 * plain.size() + 100);
    const std::size_t size = PackedCells::Pack(std::as_bytes(std::span(plain)), layout.cell_bytes(),
                                               {room.mutable_data(), room.size()});
    cells = ChunkCells(PackedCells::Parse(room.Slice(0, size), std::ssize(plain)).value());
    if (Between(0, 3) == 0) cells = ChunkCells::ToKeep(cells.packed());
  }

  std::int64_t Between(std::int64_t least, std::int64_t most) {
    return least + static_cast<std::int64_t>(random_() % (most - least + 1));
  }

  std::string Noise(std::int64_t bytes) {
    std::string noise(bytes, 0);
    for (char& byte : noise) byte = static_cast<char>(random_());
    return noise;
  }

  Box PartOf(Box box) {
    for (int dim = 0; dim < box.rank(); ++dim) {
      if (Between(0, 2) == 0) continue;
      Range& range = box[dim];
      range.start += Between(0, range.count() - 1) * range.step;
      range.stop = Between(range.start + 1, range.stop);
      if (Between(0, 3) == 0) range.step *= Between(2, 3);
    }
    return box;
  }

  // A buffer for `to_box` that has the part's cells, and dots elsewhere.
  std::string Copied(const ChunkCells& from, const Box& part, const Box& from_box,
                     const Box& to_box, ChunkCells::Use use = ChunkCells::Use::kSoon,
                     std::size_t misalignment = 0) const {
    std::string out(misalignment + to_box.cell_count() * layout.cell_bytes(), '.');
    from.CopyTo(layout, part, from_box, to_box, reinterpret_cast<std::byte*>(&out[misalignment]),
                use);
    return out.substr(misalignment);
  }
  std::string Expected(const Box& part, const Box& to_box) const {
    return Copied(Bytes::Copy(plain), part, whole, to_box);
  }

  Layout layout;
  Box whole;
  std::string plain;
  ChunkCells cells;

 private:
  std::mt19937_64 random_;
};

TEST(ChunkCells, GiveWhatAPlainArrayGives) {
  int masked = 0;
  for (int seed = 0; seed < 2 * kCases; ++seed) {
    SCOPED_TRACE(seed);
    Case c(seed);
    masked += c.cells.is_masked() ? 1 : 0;
    ASSERT_TRUE(c.cells.is_packed() || c.cells.size() <= c.plain.size());
    ASSERT_EQ(c.cells.Plain().text(), c.cells.empty() ? "" : c.plain);
    const Box to_box = c.PartOf(c.whole);
    const Box part = c.cells.empty() ? to_box : c.PartOf(to_box);
    ASSERT_EQ(c.Copied(c.cells, part, c.whole, to_box), c.Expected(part, to_box));

    const std::vector<std::int64_t> points = OffsetsOf(part, c.whole, 0);
    const Bytes gathered = Bytes::Allocate(points.size() * c.layout.cell_bytes());
    c.cells.Gather(c.layout, points, std::array<std::int64_t, 1>{}, gathered.mutable_data());
    ASSERT_EQ(gathered.text(), c.Expected(part, part));
  }
  EXPECT_GT(masked, kCases / 3);
}

TEST(ChunkCells, GiveTheSameOnEveryProcessorAndPastItsCaches) {
  using enum ChunkCells::Use;
  for (int seed = 0; seed < 2 * kCases && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Case c(seed);
    if (c.cells.empty()) continue;
    const Box to_box = seed % 3 == 0 ? c.whole : c.PartOf(c.whole);
    const Box part = seed % 5 == 0 ? to_box : c.PartOf(to_box);
    const std::string expected = c.Expected(part, to_box);
    WithEachInstructionSet([&] {
      for (const auto use : {kSoon, kLater})
        EXPECT_EQ(c.Copied(c.cells, part, c.whole, to_box, use, c.Between(0, 63)), expected);
    });
  }
}

// The buffers have no spare byte, so that a sanitizer sees any that is touched beyond them.
TEST(ChunkCells, GetTheirLandBackInRunsOfAnyLengthFromAnyBit) {
  std::mt19937_64 random(1);
  for (std::size_t count = 1; count <= 200 && !HasFailure(); ++count) {
    for (std::size_t turn = 0; turn < 64; ++turn) {
      const std::size_t cell_bytes = 1U << turn % 4;
      const std::size_t first = random() % 130;
      const std::uint64_t land = random();
      std::vector<std::uint64_t> mask((first + count + 63) / 64);
      for (std::uint64_t& word : mask) word = std::array{0UL, ~0UL, random()}[random() % 3];
      std::vector<std::byte> kept;
      std::vector<std::byte> expected;
      for (std::size_t bit = first; bit < first + count; ++bit) {
        const bool is_ocean = (mask[bit / 64] >> bit % 64 & 1U) != 0;
        const std::uint64_t cell = is_ocean ? random() : land;
        const auto bytes = std::as_bytes(std::span(&cell, 1)).first(cell_bytes);
        expected.insert(expected.end(), bytes.begin(), bytes.end());
        if (is_ocean) kept.insert(kept.end(), bytes.begin(), bytes.end());
      }
      std::vector<std::byte> ocean(kept.size() + (turn < 32 ? 0 : random() % 600));
      std::ranges::copy(kept, ocean.begin());
      WithEachInstructionSet([&] {
        std::vector<std::byte> out(expected.size());
        const MaskedRun run{std::as_bytes(std::span(mask)).data(), first, count, ocean, land};
        EXPECT_EQ(BundleCoder::For(cell_bytes).expand(run, out.data()), kept.size());
        EXPECT_EQ(out, expected) << count << " cells of " << cell_bytes << " from " << first;
      });
    }
  }
}

TEST(ChunkCells, TravelMaskedAndRefuseDamage) {
  int masked = 0;
  for (int seed = 0; seed < 2 * kCases; ++seed) {
    SCOPED_TRACE(seed);
    Case c(seed);
    const Box part = c.PartOf(c.whole);
    const Bytes sent = Bytes::Allocate(c.cells.MaskedBytes(c.layout, part, c.whole));
    if (sent.empty()) continue;
    ++masked;
    const auto receive = [&](std::string_view bytes) {
      return ChunkCells::FromMasked(Bytes::Copy(bytes), part.cell_count(), c.layout.cell_bytes());
    };
    const Box to_box = seed % 2 == 0 ? part : c.whole;
    const std::string expected = c.Expected(part, to_box);
    WithEachInstructionSet([&] {
      EXPECT_EQ(c.cells.MaskedBytes(c.layout, part, c.whole), sent.size());
      std::fill_n(sent.mutable_data(), sent.size(), std::byte{0x5A});
      c.cells.CutMasked(c.layout, part, c.whole, {sent.mutable_data(), sent.size()});
      for (const auto use : {ChunkCells::Use::kSoon, ChunkCells::Use::kLater})
        EXPECT_EQ(c.Copied(receive(sent.text()).value(), part, part, to_box, use), expected);
    });
    ASSERT_FALSE(HasFailure());

    std::string damaged(sent.text());
    ASSERT_FALSE(receive(damaged.substr(0, c.Between(0, std::ssize(damaged) - 1))));
    ASSERT_FALSE(receive(damaged + c.layout.fill_value));
    const std::int64_t bit = c.Between(0, (part.cell_count() + 63) / 64 * 64 - 1);
    damaged[8 + bit / 8] = static_cast<char>(damaged[8 + bit / 8] ^ (1 << (bit % 8)));
    ASSERT_FALSE(receive(damaged));
  }
  EXPECT_GT(masked, 2 * kCases / 5);
}

TEST(ChunkCells, TravelAsExcerptsOfThePackedForm) {
  int smaller = 0;
  for (int seed = kCases; seed < 2 * kCases; ++seed) {
    SCOPED_TRACE(seed);
    Case c(seed);
    if (!c.cells.is_packed()) continue;
    const Box part = c.PartOf(c.whole);
    const PackedCells::Runs runs = PackedCells::BundlesOf(part, c.whole);
    const Bytes sent = Bytes::Allocate(c.cells.packed().ExcerptBytes(runs));
    c.cells.packed().CutExcerpt(runs, sent.mutable_data());
    smaller += sent.size() < c.cells.bytes().size() ? 1 : 0;
    const ChunkCells received(PackedCells::Parse(sent, std::ssize(c.plain)).value());
    ASSERT_EQ(c.Copied(received, part, c.whole, part), c.Expected(part, part));
  }
  EXPECT_GT(smaller, kCases / 5);
}

TEST(ChunkCells, RefuseAMaskWithBitsBeyondItsCells) {
  const std::array<std::uint64_t, 3> form{0, 1U << 5, 7};
  const Bytes bytes = Bytes::Copy(std::as_bytes(std::span(form)));
  EXPECT_TRUE(ChunkCells::FromMasked(bytes, 6, 8));
  EXPECT_FALSE(ChunkCells::FromMasked(bytes, 5, 8));
}

TEST(ChunkCells, LeaveOutLandOnlyWhereItLiesInRuns) {
  const auto without_land = [](std::uint32_t period) {
    std::vector<std::uint32_t> values(1 << 16);
    for (std::uint32_t i = 0; i < values.size(); ++i) values[i] = i % period < period / 2 ? 7 : i;
    return ChunkCells(Bytes::Copy(std::as_bytes(std::span(values)))).WithoutLand(4);
  };
  EXPECT_TRUE(without_land(1).is_plain());
  EXPECT_FALSE(without_land(1).MayHaveLand(4));
  EXPECT_TRUE(without_land(6).is_plain());
  EXPECT_LT(without_land(256).size(), 0.55 * (4 << 16));
}

}  // namespace
}  // namespace upwell
