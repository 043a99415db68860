// Blocking file operations that the disk and the directory archive share.
#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "host/posix.h"
#include "runtime/disk.h"

namespace upwell {

// Like `OpenFile`, but bypasses the page cache if the file system can.
Result<Fd> OpenDirect(const std::filesystem::path& path, int flags);

// Reads any range of such a file. Gives fewer bytes only where it ends.
Result<Bytes> ReadDirect(const Fd& file, std::int64_t offset, std::int64_t size,
                         const std::filesystem::path& path);

// The regular files directly in `directory`, but for hidden ones, sorted.
Result<std::vector<FileEntry>> ListFiles(const std::filesystem::path& directory);
// The same for the directories in it.
Result<std::vector<FileEntry>> ListDirectories(const std::filesystem::path& directory);

// These two are durable. Removing succeeds if the file is missing.
Status RenameFile(const std::filesystem::path& from, const std::filesystem::path& to);
Status RemoveFile(const std::filesystem::path& path);

}  // namespace upwell
