// A node's disk as a directory of the local file system.
#pragma once

#include <filesystem>
#include <memory>

#include "host/host_runtime.h"
#include "runtime/disk.h"

namespace upwell {

// Creates the directory if it is missing, private to this user, and locks it until the disk is
// destroyed or the process ends. Fails with kAlreadyExists if it is locked. The disk leaves
// subdirectories alone, and does not list them.
Result<std::unique_ptr<Disk>> OpenDisk(HostRuntime& runtime,
                                       const std::filesystem::path& directory);

// Whether its file system keeps files only in memory, so that a sync means nothing.
bool IsInMemory(const std::filesystem::path& directory);

// What the directory's file system has left, if it says.
std::optional<std::int64_t> FreeBytesIn(const std::filesystem::path& directory);

}  // namespace upwell
