// Keeps the moments within the limits of the catalog, and within the nodes' memory.
#pragma once

#include "log/moment_book.h"

namespace upwell {

// Past this part of the smallest node's memory, the moments of drops are joined. Past twice as
// much, the oldest moments end.
inline constexpr std::int64_t kMemoryPerHistoryByte = 6;

// About what the former entries take of each node's memory.
std::int64_t ResidentBytesOfHistory(const Catalog& catalog);

// The subject that holds the most gives way. For memory, one call does only a little of the work.
// Gives whether any moment went.
bool KeepHistoryWithinLimits(const MomentBook& book,
                             const std::map<MemberId, std::int64_t>& memory_bytes);

}  // namespace upwell
