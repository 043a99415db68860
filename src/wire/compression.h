// Spares the links a write's runs of equal cells, such as land.
#pragma once

#include "base/bytes.h"

namespace upwell {

// Writes into `out`, and gives the part of it that is used. That is empty unless it saves enough to
// pay for the work. It takes a fraction of the time that TLS and TCP take for the same bytes.
Bytes CompressMessage(const Bytes& cells, const Bytes& out);
// Empty unless it gives just that many bytes.
Bytes DecompressMessage(const Bytes& compressed, std::size_t size_bytes);

}  // namespace upwell
