#include "grid/compression.h"

#include <blosc.h>

#include <algorithm>

#include "base/units.h"

namespace upwell {

std::size_t CompressInPlace(std::span<std::byte> cells, const Bytes& scratch) {
  constexpr std::size_t kLeastBytes = 4 * kKiB;
  constexpr std::size_t kLeastSavingDivisor = 8;
  if (cells.size() < kLeastBytes) return cells.size();
  const int size =
      blosc_compress_ctx(/*clevel=*/1, BLOSC_NOSHUFFLE, 1, cells.size(), cells.data(),
                         scratch.mutable_data(), cells.size() - cells.size() / kLeastSavingDivisor,
                         BLOSC_LZ4_COMPNAME, 0, /*numinternalthreads=*/1);
  if (size <= 0) return cells.size();
  std::copy_n(scratch.data(), size, cells.data());
  return size;
}

Bytes Decompress(const Bytes& stored, std::size_t size_bytes) {
  if (stored.size() == size_bytes) return stored;
  std::size_t stated = 0;
  if (blosc_cbuffer_validate(stored.data(), stored.size(), &stated) != 0) return {};
  const Bytes cells = Bytes::Allocate(size_bytes);
  const bool whole =
      stated == size_bytes &&
      blosc_decompress_ctx(stored.data(), cells.mutable_data(), size_bytes, 1) == std::ssize(cells);
  return whole ? cells : Bytes();
}

}  // namespace upwell
