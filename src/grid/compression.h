// Spares the links and the journals a piece's runs of equal cells, such as land.
#pragma once

#include "base/bytes.h"

namespace upwell {

// Gives how many of its first bytes now stand for `cells`: all of them, unchanged, unless it saves
// enough to pay for the work. Requires a `scratch` as large as they are.
std::size_t CompressInPlace(std::span<std::byte> cells, const Bytes& scratch);
// The piece's cells. `stored` is compressed if it has another size. Empty if it is malformed.
Bytes Decompress(const Bytes& stored, std::size_t size_bytes);

}  // namespace upwell
