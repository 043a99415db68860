#include "wire/compression.h"

#include <blosc.h>

namespace upwell {

Bytes CompressMessage(const Bytes& cells, const Bytes& out) {
  constexpr std::size_t kLeastSavingDivisor = 8;
  const int size =
      blosc_compress_ctx(/*clevel=*/1, BLOSC_NOSHUFFLE, 1, cells.size(), cells.data(),
                         out.mutable_data(), out.size() - out.size() / kLeastSavingDivisor,
                         BLOSC_LZ4_COMPNAME, 0, /*numinternalthreads=*/1);
  return size > 0 ? out.Slice(0, size) : Bytes();
}

Bytes DecompressMessage(const Bytes& compressed, std::size_t size_bytes) {
  std::size_t stated = 0;
  if (blosc_cbuffer_validate(compressed.data(), compressed.size(), &stated) != 0) return {};
  const Bytes cells = Bytes::Allocate(size_bytes);
  const bool whole = stated == size_bytes &&
                     blosc_decompress_ctx(compressed.data(), cells.mutable_data(), size_bytes, 1) ==
                         std::ssize(cells);
  return whole ? cells : Bytes();
}

}  // namespace upwell
