// Packs and unpacks one bundle of the packed form, and puts cells in place, with the widest vectors
// that the processor has. docs/internals/formats.md gives the bytes, which are the same on every
// processor.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace upwell {

inline constexpr std::int64_t kBundleCells = 256;
// Room for one bundle in any form, and for what whole vectors write past it.
inline constexpr std::int64_t kBundleRoomBytes = kBundleCells * 8 + 192;
// So many bytes after a packed bundle may be read, though they count for nothing.
inline constexpr std::int64_t kBundlePadBytes = 16;

using BundleMask = std::array<std::uint64_t, kBundleCells / 64>;  // Set where a cell is ocean.
struct alignas(64) BundleRoom : std::array<std::byte, kBundleRoomBytes> {};

// Cells without their land, and what it takes to put that back.
struct MaskedRun {
  const std::byte* mask = nullptr;  // In whole words of 64 bits, which are set for ocean.
  std::size_t first = 0;            // The first cell's bit.
  std::size_t count = 0;            // Any number of cells.
  // It starts with the run's own. Whatever follows that may be read, which is quicker.
  std::span<const std::byte> ocean;
  std::uint64_t land = 0;
};

// Rows of a mask that lie evenly apart.
struct MaskRows {
  const std::byte* mask = nullptr;
  const std::uint32_t* kept_before = nullptr;  // The set bits before each word, and before the end.
  std::size_t first = 0;                       // These three are in cells.
  std::size_t pitch = 0;
  std::size_t count = 0;  // In each row.
  std::size_t rows = 0;
};

// Where bits go, in whole words.
struct BitSink {
  std::byte* to = nullptr;
  std::uint64_t word = 0;  // The lowest `filled` bits have yet to be written.
  std::size_t filled = 0;
};

// For cells of one size. `count` is 1 to `kBundleCells`, and no pointer need be aligned.
struct BundleCoder {
  // Requires `HasIntegerSize`.
  static const BundleCoder& For(std::int64_t cell_bytes);
  // For tests: the sets of vector instructions that this processor has, of which number 0 is the
  // widest. Not thread-safe.
  static std::size_t VectorSets();
  static void UseVectorSet(std::size_t number);

  struct Parts {
    std::uint16_t size_bytes = 0;  // Zero if the bundle is malformed, or passes the limit.
    std::uint16_t mask_bytes = 0;  // Its ocean follows these.
    std::uint16_t ocean_count = 0;
  };

  // Gives the bundle's end. Requires a `BundleRoom` at `to`.
  std::byte* (*pack)(const std::byte* cells, std::size_t count, std::optional<std::uint64_t> land,
                     std::byte* to);
  // Checks any bytes. Requires padding after `limit`.
  Parts (*scan)(const std::byte* from, const std::byte* limit, std::size_t count, BundleMask& mask);
  // Takes an ocean that `scan` found, with its number of cells. Writes them in whole sixteens.
  void (*unpack)(const std::byte* ocean, std::size_t count, std::byte* to);
  // Writes just the run's cells, and gives how many bytes of the ocean they took.
  std::size_t (*expand)(const MaskedRun& run, std::byte* to);
  // Writes the `kept_before` of `MaskRows`, and gives how often land begins or ends.
  std::size_t (*index_mask)(std::span<const std::byte> mask, std::uint32_t* kept_before);
  std::size_t (*count_ocean)(const MaskRows& rows);
  void (*cut_mask)(const MaskRows& rows, BitSink& sink);
  // `ocean` has a cell for each set bit of the whole mask. Gives the end of what it wrote.
  std::byte* (*cut_ocean)(const MaskRows& rows, const std::byte* ocean, std::byte* to);
  // Copies bytes past the processor's caches, so that the memory at `to` is not read first. Call
  // `end_streams` before another thread may see them.
  void (*stream)(std::span<const std::byte> from, std::byte* to);
  void (*end_streams)();
};

}  // namespace upwell
