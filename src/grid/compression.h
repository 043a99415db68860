// The smaller form in which a piece crosses the links and lies in the journals.
#pragma once

#include "base/bytes.h"

namespace upwell {

// These give how many of its first bytes now stand for `cells`: all of them, unchanged, unless it
// saves enough to pay for the work. They require a `scratch` as large as the cells.
std::size_t PackInPlace(std::span<std::byte> cells, std::int64_t cell_bytes, const Bytes& scratch);
// With LZ4, for an array that is not packed.
std::size_t CompressInPlace(std::span<std::byte> cells, const Bytes& scratch);

// The piece's cells. `stored` has one of those forms if it has another size. Empty if it is
// malformed.
Bytes Decompress(const Bytes& stored, std::size_t size_bytes);
bool CanDecompress(const Bytes& stored, std::size_t size_bytes);

}  // namespace upwell
