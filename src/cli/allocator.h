// What a process learns from the kernel about its memory, and asks of its allocator.
#pragma once

#include "tiers/memory/footprint.h"

namespace upwell {

// The part of one of the `nodes` that share the process. Empty under a sanitizer, whose own memory
// says nothing about the node's.
ProcessMemory OwnProcessMemory(std::int64_t nodes);

// For the benchmark's driver, whose threads stand for thousands of programs: with a node's settings
// they would queue for two arenas, and fault their pages in again at every step. The allocator
// reads its settings before `main`, so this starts the program again. Its children are unaffected.
void RestartWithDriverAllocator(char** argv);

}  // namespace upwell
