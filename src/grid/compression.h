// The smaller form in which a piece crosses the links and lies in the journals.
#pragma once

#include "base/bytes.h"

namespace upwell {

// These put the smaller form at the start of `out`, which is as large as `cells`, and give its
// size. That is zero unless it saves enough to pay for the work.
std::size_t PackPiece(std::span<const std::byte> cells, std::int64_t cell_bytes, std::byte* out);
// With LZ4, for an array that is not packed.
std::size_t CompressPiece(std::span<const std::byte> cells, std::byte* out);

// The piece's cells. `stored` has one of those forms if it has another size. Empty if it is
// malformed.
Bytes Decompress(const Bytes& stored, std::size_t size_bytes);
bool CanDecompress(const Bytes& stored, std::size_t size_bytes);

}  // namespace upwell
