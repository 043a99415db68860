#include "grid/compression.h"

#include <blosc.h>

#include <algorithm>

#include "base/units.h"
#include "grid/packed_cells.h"

namespace upwell {
namespace {

// `shrink` fills the start of the room that it is given, and says how much. Zero is failure.
template <typename Shrink>
std::size_t ShrinkInPlace(std::span<std::byte> cells, const Bytes& scratch, Shrink shrink) {
  const std::span room(scratch.mutable_data(), WorthwhileBytes(cells.size()));
  const std::size_t size = room.empty() ? 0 : shrink(room);
  if (size == 0) return cells.size();
  std::copy_n(scratch.data(), size, cells.data());
  return size;
}

}  // namespace

std::size_t PackInPlace(std::span<std::byte> cells, std::int64_t cell_bytes, const Bytes& scratch) {
  return ShrinkInPlace(cells, scratch, [&](std::span<std::byte> room) {
    return PackedCells::Pack(cells, cell_bytes, room);
  });
}

std::size_t CompressInPlace(std::span<std::byte> cells, const Bytes& scratch) {
  return ShrinkInPlace(cells, scratch, [&](std::span<std::byte> room) {
    return std::max(0, blosc_compress_ctx(/*clevel=*/1, BLOSC_NOSHUFFLE, 1, cells.size(),
                                          cells.data(), room.data(), room.size(),
                                          BLOSC_LZ4_COMPNAME, 0, /*numinternalthreads=*/1));
  });
}

bool CanDecompress(const Bytes& stored, std::size_t size_bytes) {
  return PackedCells::Parse(stored, size_bytes) || !Decompress(stored, size_bytes).empty();
}

Bytes Decompress(const Bytes& stored, std::size_t size_bytes) {
  if (stored.size() == size_bytes) return stored;
  if (const auto packed = PackedCells::Parse(stored, size_bytes)) {
    const Bytes cells = Bytes::Allocate(size_bytes);
    packed->Unpack(cells.mutable_data());
    return cells;
  }
  std::size_t stated = 0;
  if (blosc_cbuffer_validate(stored.data(), stored.size(), &stated) != 0) return {};
  const Bytes cells = Bytes::Allocate(size_bytes);
  const bool whole =
      stated == size_bytes &&
      blosc_decompress_ctx(stored.data(), cells.mutable_data(), size_bytes, 1) == std::ssize(cells);
  return whole ? cells : Bytes();
}

}  // namespace upwell
