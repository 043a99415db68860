// The few file operations that commands need beyond std::filesystem.
#pragma once

#include <filesystem>
#include <string_view>

#include "host/posix.h"

namespace upwell {

// Replaces the file whole or not at all, durably.
Status ReplaceFile(const std::filesystem::path& path, std::string_view text);

// Takes the sole lock on a directory, which lasts until the result is destroyed.
Result<Fd> LockDirectory(const std::filesystem::path& path, bool wait = true);

}  // namespace upwell
