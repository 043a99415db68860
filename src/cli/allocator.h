// What a process learns from the kernel about its memory, and asks of its allocator.
#pragma once

#include "tiers/footprint.h"

namespace upwell {

// Empty under a sanitizer, whose own memory says nothing about the node's.
ProcessMemory OwnProcessMemory();

// For the benchmark's driver, which stands for thousands of programs. Returning its pages between
// steps would make all its threads fault them in again at once, under the same locks.
void KeepFreedPages();

}  // namespace upwell
