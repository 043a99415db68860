// Recycles the large buffers in which cells travel, and in which readers get them.
#pragma once

#include <cstddef>
#include <memory>

#include "base/bytes.h"

namespace upwell {

inline constexpr std::int64_t kSmallestRecycledBytes = 64 << 10;
inline constexpr std::int64_t kLargestRecycledBytes = 16 << 20;

// A library cannot choose the program's allocator, and glibc's hands large blocks back to the
// kernel. Faulting them in again took 40% of a large read's time, and unmapping them holds up the
// reader. Null if there is no memory. Thread-safe.
std::shared_ptr<std::byte> AllocateCells(std::size_t size);

// The same, in place of `Bytes::Allocate`.
Bytes AllocateMessageBuffer(std::size_t size);

}  // namespace upwell
