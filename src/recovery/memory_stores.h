// A disk and a log that live in this process, for nodes that must leave no trace.
#pragma once

#include <memory>

#include "runtime/disk.h"
#include "runtime/log_store.h"

namespace upwell {

// Each is used from one thread, and keeps nothing once it is destroyed.
std::unique_ptr<Disk> MakeMemoryDisk();
std::unique_ptr<LogStore> MakeMemoryLogStore();

}  // namespace upwell
