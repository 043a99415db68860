// Small files on a node's disk that are replaced whole, and that it can do without.
#pragma once

#include <string>

#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace upwell {

// Empty if the file is missing, damaged or unreadable.
Task<std::string> ReadSmallFile(Disk& disk, std::string name);

Task<Status> WriteSmallFile(Runtime& runtime, Disk& disk, std::string name, std::string text);

}  // namespace upwell
