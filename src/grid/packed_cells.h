// A quick lossless form of cells, which serves on the wire, in the journal, in memory and at rest.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "grid/bundles.h"
#include "grid/layout.h"

namespace upwell {

// The most bytes that a smaller form of so many may take, and still pay for the work.
constexpr std::size_t WorthwhileBytes(std::size_t plain_bytes) {
  return plain_bytes < 4096 ? 0 : plain_bytes - plain_bytes / 8;
}

// The form is a row of bundles that each unpack alone. A bundle leaves out its land, and gives the
// differences between its other cells only the bits that they need. See docs/internals/formats.md.
//
// Immutable, so any thread may use it. `whole` is the box that it holds, and `part` is a part of
// that which is not empty.
class PackedCells {
 public:
  class Reader;

  // Gives the form's size. That is zero if it does not fit `out`, or if a sample says so, or unless
  // `HasIntegerSize`. Equal cells always give equal bytes.
  static std::size_t Pack(std::span<const std::byte> plain, std::int64_t cell_bytes,
                          std::span<std::byte> out);
  // The same in a new buffer, which has room to spare. Gives nothing unless it saves enough.
  static std::optional<PackedCells> Pack(std::span<const std::byte> plain, std::int64_t cell_bytes);
  // The size of the form that `bytes` start with, by its header alone. Zero if there is none.
  static std::size_t StatedBytes(std::span<const std::byte> bytes);
  // Checks bytes from elsewhere, without unpacking them. Gives nothing unless they are the packed
  // form of so many plain ones.
  static std::optional<PackedCells> Parse(Bytes bytes, std::int64_t plain_bytes);
  static std::optional<PackedCells> Parse(Bytes bytes, const Layout& of_chunk);

  const Bytes& bytes() const { return bytes_; }
  std::int64_t cell_count() const { return cell_count_; }
  std::int64_t ocean_count() const { return ocean_count_; }
  std::int64_t cell_bytes() const { return cell_bytes_; }
  const std::uint64_t& land() const { return land_; }
  // Empty if no cell is land.
  std::span<const BundleMask> masks() const { return masks_; }
  // The memory that it takes beside its bytes.
  std::size_t index_bytes() const;

  // Takes a copy of its bytes in their place.
  void MoveTo(Bytes room);
  void Unpack(std::byte* to) const;
  void UnpackOcean(std::byte* to) const;
  // About how much is unpacked to give the part.
  std::int64_t UnpackedBytes(const Box& part, const Box& whole) const;
  // What the bundles from `first` up to `end` take.
  std::int64_t BytesBetween(std::int64_t first, std::int64_t end) const {
    return places_[end].offset - places_[first].offset;
  }

  // The bundles that hold the part's cells, as runs from a first to an end.
  using Runs = std::vector<std::pair<std::int64_t, std::int64_t>>;
  static Runs BundlesOf(const Box& part, const Box& whole);
  // An excerpt is a packed form of as many cells, in which all other bundles are land.
  std::int64_t ExcerptBytes(const Runs& runs) const;
  void CutExcerpt(const Runs& runs, std::byte* to) const;

 private:
  PackedCells() = default;

  std::int64_t CellsIn(std::int64_t bundle) const;
  void UnpackOcean(std::int64_t bundle, std::byte* to) const;
  void UnpackBundle(std::int64_t bundle, std::byte* to) const;  // Writes `kBundleCells` cells.

  Bytes bytes_;
  const BundleCoder* coder_ = nullptr;
  std::int64_t cell_count_ = 0;
  std::int64_t ocean_count_ = 0;
  std::int64_t cell_bytes_ = 0;
  std::uint64_t land_ = 0;
  struct Place {
    std::uint32_t offset = 0;
    std::uint16_t mask_bytes = 0;
    std::uint16_t ocean_count = 0;
  };
  std::vector<Place> places_;  // Of each bundle, and of the end.
  std::vector<BundleMask> masks_;
};

// Unpacks only the bundles that are asked for, and keeps the last. The cells must outlive it.
class PackedCells::Reader {
 public:
  explicit Reader(const PackedCells& cells) : cells_(cells) {}

  // These give what lasts until the next call.
  const std::byte* At(std::int64_t cell) {
    if (cell / kBundleCells != held_)
      cells_.UnpackBundle(held_ = cell / kBundleCells, room_.data());
    return &room_[cell % kBundleCells * cells_.cell_bytes_];
  }
  const std::byte* OceanOf(std::int64_t bundle) {
    if (bundle != held_ocean_) cells_.UnpackOcean(held_ocean_ = bundle, ocean_.data());
    return ocean_.data();
  }

  void Copy(std::int64_t first, std::int64_t count, std::byte* to);

 private:
  BundleRoom room_;
  BundleRoom ocean_;
  const PackedCells& cells_;
  std::int64_t held_ = -1;
  std::int64_t held_ocean_ = -1;
};

}  // namespace upwell
