// The archive as a directory that all nodes share.
#pragma once

#include <filesystem>
#include <memory>

#include "host/host_runtime.h"
#include "runtime/archive.h"

namespace upwell {

// Each object is a file, and none stays in the page cache.
Result<std::unique_ptr<Archive>> OpenDirectoryArchive(HostRuntime& runtime,
                                                      const std::filesystem::path& root);

// The same without a first look, which a mount that hangs would never let end.
std::unique_ptr<Archive> OpenUnseenDirectory(HostRuntime& runtime,
                                             const std::filesystem::path& root);

}  // namespace upwell
