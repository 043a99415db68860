// Recycles the large buffers in which cells travel.
#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace upwell {

// Like `Bytes::Allocate`. A library cannot choose the program's allocator, and glibc's hands large
// blocks back to the kernel: faulting them in again took 40% of a large read's time. Thread-safe.
Bytes AllocateMessageBuffer(std::size_t size);

}  // namespace upwell
