// Shares pages through a memfd, and reads other processes with process_vm_readv.
#pragma once

#include "runtime/memory_sharing.h"

namespace upwell {

// Thread-safe. It grants nothing: the kernel allows both only to who may already debug the process.
MemorySharing& LinuxMemorySharing();

}  // namespace upwell
