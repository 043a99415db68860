#include "grid/packed_cells.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "grid/land.h"
#include "grid/rows.h"

namespace upwell {
namespace {

constexpr std::uint8_t kPackedMark = 0xF1;  // No Blosc buffer starts so.

struct PackedHeader {
  std::uint8_t mark = kPackedMark;
  std::uint8_t cell_bytes = 0;
  std::uint16_t zero = 0;
  std::uint32_t size_bytes = 0;
  std::uint64_t cell_count = 0;
  std::uint64_t land = 0;
};

constexpr std::int64_t kPackedFrameBytes = sizeof(PackedHeader) + kBundlePadBytes;
constexpr std::int64_t kCacheLineBytes = 64;
constexpr std::int64_t kScanAheadBytes = 2048;
constexpr std::array kLandBundle{std::byte{1}, std::byte{0}};  // One edge, at its first cell.

std::int64_t BundlesFor(std::int64_t cells) { return (cells + kBundleCells - 1) / kBundleCells; }

std::optional<PackedHeader> PackedHeaderOf(std::span<const std::byte> bytes) {
  if (std::ssize(bytes) < kPackedFrameBytes) return std::nullopt;
  PackedHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  if (header.mark != kPackedMark || header.zero != 0 || !HasIntegerSize(header.cell_bytes))
    return std::nullopt;
  return header;
}

// Puts the header before the bundles, which stop at `end`, and the padding after them.
std::size_t FrameBundles(PackedHeader header, std::byte* form, std::byte* end) {
  header.size_bytes = std::fill_n(end, kBundlePadBytes, std::byte{}) - form;
  std::memcpy(form, &header, sizeof header);
  return header.size_bytes;
}

// Spares noise a whole pass.
bool MayFit(std::span<const std::byte> plain, std::int64_t cell_bytes, std::int64_t room_bytes) {
  constexpr std::int64_t kSampleDivisor = 16;
  constexpr std::int64_t kMostSampledBundles = 16;
  const std::int64_t bundle_bytes = kBundleCells * cell_bytes;
  const std::int64_t bundles = std::ssize(plain) / bundle_bytes;
  const std::int64_t sampled = std::min(1 + bundles / kSampleDivisor, kMostSampledBundles);
  if (bundles <= sampled) return true;
  BundleRoom room;
  std::int64_t bytes = 0;
  for (std::int64_t i = 0; i < sampled; ++i) {
    const std::byte* cells = &plain[bundles * (2 * i + 1) / (2 * sampled) * bundle_bytes];
    bytes += BundleCoder::For(cell_bytes).pack(cells, kBundleCells, {}, room.data()) - room.data();
  }
  return bytes * bundles / sampled <= room_bytes;
}

}  // namespace

std::size_t PackedCells::Pack(std::span<const std::byte> plain, std::int64_t cell_bytes,
                              std::span<std::byte> out) {
  if (!HasIntegerSize(cell_bytes) || plain.empty() || plain.size() % cell_bytes != 0 ||
      std::ssize(out) < kPackedFrameBytes) {
    return 0;
  }
  const std::optional<std::uint64_t> land = GuessLand(plain, cell_bytes);
  if (!land && !MayFit(plain, cell_bytes, std::ssize(out))) return 0;
  const BundleCoder& coder = BundleCoder::For(cell_bytes);
  const std::size_t cell_count = plain.size() / cell_bytes;
  std::byte* to = out.data() + sizeof(PackedHeader);
  const std::byte* const limit = out.data() + out.size() - kBundlePadBytes;
  for (std::size_t first = 0; first < cell_count; first += kBundleCells) {
    const std::size_t count = std::min<std::size_t>(kBundleCells, cell_count - first);
    if (limit - to >= kBundleRoomBytes) {
      to = coder.pack(&plain[first * cell_bytes], count, land, to);
      continue;
    }
    BundleRoom room;
    std::byte* const end = coder.pack(&plain[first * cell_bytes], count, land, room.data());
    if (end - room.data() > limit - to) return 0;
    to = std::copy(room.data(), end, to);
  }
  return FrameBundles({.cell_bytes = static_cast<std::uint8_t>(cell_bytes),
                       .cell_count = cell_count,
                       .land = land.value_or(0)},
                      out.data(), to);
}

std::optional<PackedCells> PackedCells::Pack(std::span<const std::byte> plain,
                                             std::int64_t cell_bytes) {
  const Bytes room = Bytes::Allocate(WorthwhileBytes(plain.size()));
  const std::size_t size = Pack(plain, cell_bytes, {room.mutable_data(), room.size()});
  return Parse(room.Slice(0, size), std::ssize(plain));
}

std::size_t PackedCells::StatedBytes(std::span<const std::byte> bytes) {
  return PackedHeaderOf(bytes).value_or(PackedHeader()).size_bytes;
}

std::optional<PackedCells> PackedCells::Parse(Bytes bytes, std::int64_t plain_bytes) {
  const std::optional<PackedHeader> header = PackedHeaderOf(bytes.span());
  if (!header || header->size_bytes != bytes.size() || plain_bytes < 1 ||
      plain_bytes % header->cell_bytes != 0 ||
      std::cmp_not_equal(header->cell_count, plain_bytes / header->cell_bytes)) {
    return std::nullopt;
  }
  PackedCells cells;
  cells.coder_ = &BundleCoder::For(header->cell_bytes);
  cells.cell_count_ = static_cast<std::int64_t>(header->cell_count);
  cells.cell_bytes_ = header->cell_bytes;
  cells.land_ = header->land;
  const std::int64_t bundles = BundlesFor(cells.cell_count_);
  cells.masks_.resize(bundles);
  cells.places_.resize(bundles + 1);
  const std::byte* from = bytes.data() + sizeof(PackedHeader);
  const std::byte* const limit = bytes.data() + bytes.size() - kBundlePadBytes;
  for (std::int64_t i = 0, fetched = 0; i < bundles; ++i) {
    // Each bundle is found from the one before, so the processor would wait for memory at each.
    const std::int64_t wanted = std::min(from - bytes.data() + kScanAheadBytes, std::ssize(bytes));
    for (; fetched < wanted; fetched += kCacheLineBytes) __builtin_prefetch(bytes.data() + fetched);
    const auto found = cells.coder_->scan(from, limit, cells.CellsIn(i), cells.masks_[i]);
    if (found.size_bytes == 0) return std::nullopt;
    cells.places_[i] = {static_cast<std::uint32_t>(from - bytes.data()), found.mask_bytes,
                        found.ocean_count};
    cells.ocean_count_ += found.ocean_count;
    from += found.size_bytes;
  }
  if (from != limit) return std::nullopt;
  cells.places_.back().offset = limit - bytes.data();
  if (cells.ocean_count_ == cells.cell_count_) cells.masks_ = std::vector<BundleMask>();
  cells.bytes_ = std::move(bytes);
  return cells;
}

std::optional<PackedCells> PackedCells::Parse(Bytes bytes, const Layout& of_chunk) {
  auto cells = Parse(std::move(bytes), of_chunk.chunk_bytes());
  if (cells && cells->cell_bytes() != of_chunk.cell_bytes()) cells.reset();
  return cells;
}

std::size_t PackedCells::index_bytes() const {
  return sizeof *this + std::span(places_).size_bytes() + masks().size_bytes();
}

void PackedCells::MoveTo(Bytes room) {
  std::memcpy(room.mutable_data(), bytes_.data(), bytes_.size());
  bytes_ = std::move(room);
}

std::int64_t PackedCells::CellsIn(std::int64_t bundle) const {
  return std::min(kBundleCells, cell_count_ - bundle * kBundleCells);
}

void PackedCells::UnpackOcean(std::int64_t bundle, std::byte* to) const {
  const auto [offset, mask_bytes, count] = places_[bundle];
  if (count != 0) coder_->unpack(bytes_.data() + offset + mask_bytes, count, to);
}

void PackedCells::UnpackOcean(std::byte* to) const {
  Reader reader(*this);
  for (std::int64_t i = 0; i < BundlesFor(cell_count_); ++i)
    to = std::copy_n(reader.OceanOf(i), places_[i].ocean_count * cell_bytes_, to);
}

void PackedCells::UnpackBundle(std::int64_t bundle, std::byte* to) const {
  if (places_[bundle].ocean_count == CellsIn(bundle)) return UnpackOcean(bundle, to);
  BundleRoom ocean;
  UnpackOcean(bundle, ocean.data());
  const auto mask = std::as_bytes(std::span(masks_[bundle]));
  coder_->expand({mask.data(), 0, kBundleCells, ocean, land_}, to);
}

void PackedCells::Unpack(std::byte* to) const { Reader(*this).Copy(0, cell_count_, to); }

void PackedCells::Reader::Copy(std::int64_t first, std::int64_t count, std::byte* to) {
  for (std::int64_t some = 0; count > 0; first += some, count -= some) {
    some = std::min(count, kBundleCells - first % kBundleCells);
    if (some == kBundleCells) {
      cells_.UnpackBundle(first / kBundleCells, to);
    } else {
      std::memcpy(to, At(first), some * cells_.cell_bytes_);
    }
    to += some * cells_.cell_bytes_;
  }
}

std::int64_t PackedCells::UnpackedBytes(const Box& part, const Box& whole) const {
  const int dim = RowDim(part);
  const std::int64_t stride = std::min(Placement(part, whole).strides[dim], kBundleCells);
  const std::int64_t rows = part.cell_count() / part[dim].count();
  return std::min(part.cell_count() * stride + rows * kBundleCells, cell_count_) * cell_bytes_;
}

PackedCells::Runs PackedCells::BundlesOf(const Box& part, const Box& whole) {
  Runs runs;
  const auto add = [&](std::int64_t first_cell, std::int64_t last_cell) {
    if (runs.empty() || runs.back().second < first_cell / kBundleCells)
      runs.emplace_back(first_cell / kBundleCells, 0);
    runs.back().second = last_cell / kBundleCells + 1;
  };
  const std::array placements{Placement(part, whole)};
  const std::int64_t count = part[RowDim(part)].count();
  const std::int64_t stride = placements[0].strides[RowDim(part)];
  ForEachRow(part, placements, [&](const auto& starts) {
    if (stride <= kBundleCells) return add(starts[0], starts[0] + (count - 1) * stride);
    for (std::int64_t i = 0; i < count; ++i) add(starts[0] + i * stride, starts[0] + i * stride);
  });
  return runs;
}

std::int64_t PackedCells::ExcerptBytes(const Runs& runs) const {
  std::int64_t bytes = kPackedFrameBytes + BundlesFor(cell_count_) * std::ssize(kLandBundle);
  for (const auto& [first, end] : runs)
    bytes += BytesBetween(first, end) - (end - first) * std::ssize(kLandBundle);
  return bytes;
}

void PackedCells::CutExcerpt(const Runs& runs, std::byte* to) const {
  std::byte* next = to + sizeof(PackedHeader);
  std::int64_t done = 0;
  const auto skip_to = [&](std::int64_t bundle) {
    for (; done < bundle; ++done) next = std::ranges::copy(kLandBundle, next).out;
  };
  for (const auto& [first, end] : runs) {
    skip_to(first);
    next =
        std::copy(bytes_.data() + places_[first].offset, bytes_.data() + places_[end].offset, next);
    done = end;
  }
  skip_to(BundlesFor(cell_count_));
  FrameBundles(*PackedHeaderOf(bytes_.span()), to, next);
}

}  // namespace upwell
