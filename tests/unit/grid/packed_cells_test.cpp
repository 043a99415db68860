// The packed form gives back every bit, in the same bytes with every set of vector instructions.
#include "grid/packed_cells.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "grid/chunk_cells.h"
#include "instruction_sets.h"

namespace upwell {
namespace {

// Empty if the form does not fit.
Bytes PackInto(const Bytes& plain, std::int64_t cell_bytes, std::size_t room_bytes) {
  const Bytes room = Bytes::Allocate(room_bytes);
  const std::size_t size =
      PackedCells::Pack(plain.span(), cell_bytes, {room.mutable_data(), room.size()});
  return Bytes::Copy(room.span().first(size));
}

// A random walk with steps of any size, rounded or not, and with land in runs of any length.
Bytes RandomWalk(std::mt19937_64& random, std::int64_t cell_bytes) {
  const std::size_t most_cells = random() % 2 == 0 ? 300 : 3000;
  const Bytes plain = Bytes::Allocate((1 + random() % most_cells) * cell_bytes);
  const std::uint64_t steps = ~std::uint64_t{0} >> (63 - random() % (8 * cell_bytes));
  const std::uint64_t zeros = random() % 3 == 0 ? random() % (8 * cell_bytes) : 0;
  const std::uint64_t run = std::uint64_t{1} << random() % 10;
  const std::uint64_t land_quarters = random() % 5;
  const std::uint64_t land = random();
  std::uint64_t walker = random() % 2 == 0 ? 0 : random();
  bool on_land = false;
  for (std::size_t at = 0; at < plain.size(); at += cell_bytes) {
    if (random() % run == 0) on_land = random() % 4 < land_quarters;
    walker += random() % 100 == 0 ? random() : (random() & steps) - steps / 2;
    const std::uint64_t cell = on_land ? land : walker << zeros;
    std::memcpy(plain.mutable_data() + at, &cell, cell_bytes);
  }
  return plain;
}

TEST(PackedCells, GiveBackEveryBitFromTheSameBytesOnEveryProcessor) {
  for (int seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::int64_t cell_bytes = 1 << seed % 4;
    const Bytes plain = RandomWalk(random, cell_bytes);
    const std::size_t ample = 2 * plain.size() + 100;
    const Bytes form = PackInto(plain, cell_bytes, ample);
    WithEachInstructionSet([&] {
      ASSERT_EQ(PackInto(plain, cell_bytes, ample).text(), form.text());
      ASSERT_TRUE(PackInto(plain, cell_bytes, form.size() - 1).empty());
      const auto packed = PackedCells::Parse(form, std::ssize(plain));
      ASSERT_EQ(ChunkCells(packed.value()).Plain().text(), plain.text());
    });
  }
}

TEST(PackedCells, HaveTheBytesThatTheManualGives) {
  std::vector<std::uint16_t> cells(20, 0xFFFF);
  for (int i = 0; i < 16; ++i) cells.push_back(1000 + 4 * (i % 2));
  const Bytes plain = Bytes::Copy(std::as_bytes(std::span(cells)));
  EXPECT_EQ(absl::BytesToHexString(std::string(PackInto(plain, 2, 100).text())),
            "f1020000330000002400000000000000ffff000000000000"  // The header.
            "020014"                                            // Land from cell 0 up to 20.
            "02e803"                                            // The shift, and the first cell.
            "0298999999"                                        // Two bits each for 0, 1, -1, 1...
            "00000000000000000000000000000000");
}

TEST(PackedCells, RefuseAFormThatIsCutOrMalformed) {
  std::vector<std::uint32_t> cells(600);
  for (std::uint32_t i = 0; i < cells.size(); ++i) cells[i] = i * i;
  const std::string form(PackInto(Bytes::Copy(std::as_bytes(std::span(cells))), 4, 2400).text());
  const auto parses = [](std::string bytes, std::int64_t plain_bytes = 2400) {
    const auto size = static_cast<std::uint32_t>(bytes.size());
    if (size >= 8) std::memcpy(&bytes[4], &size, sizeof size);
    return PackedCells::Parse(Bytes::Copy(bytes), plain_bytes).has_value();
  };
  ASSERT_TRUE(parses(form));
  for (const int other : {0, 2396, 2401, 4800}) EXPECT_FALSE(parses(form, other));
  for (std::size_t size = 0; size < form.size(); ++size) EXPECT_FALSE(parses(form.substr(0, size)));
  EXPECT_FALSE(parses(form + '\0'));
  // The mark, the size of a cell, the spare field, and the first bundle's shift and first width.
  for (const auto& [at, value] : {std::pair(0, 2), {1, 0}, {1, 3}, {2, 1}, {25, 32}, {30, 33}}) {
    std::string damaged = form;
    damaged[at] = static_cast<char>(value);
    EXPECT_FALSE(parses(damaged)) << at;
  }
}

}  // namespace
}  // namespace upwell
