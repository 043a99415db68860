// A node's local directory.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/task.h"
#include "upwell/result.h"

namespace upwell {

// A read of a file or an object may borrow a scarce buffer, which must soon be let go. A larger
// one than this has a buffer of its own.
inline constexpr std::size_t kMostBorrowedReadBytes = 10 << 20;

// Bypasses the page cache, so offsets, sizes and buffer addresses are multiples of
// `Bytes::kDirectIoAlignment`. Operations may overlap in time, and a cancelled one may still
// happen. Failures are kIoError or kNoSpace.
//
// Until `Sync` returns, a crash may lose or tear any written sector. A failed `Sync` means that
// earlier writes may be lost, whatever later ones say.
class File {
 public:
  virtual ~File() = default;

  // Gives fewer bytes only where the file ends.
  virtual Task<Result<Bytes>> Read(std::int64_t offset, std::int64_t size) = 0;
  virtual Task<Status> Write(std::int64_t offset, Bytes data) = 0;
  // Grows the file to `size`, with blocks reserved, or cuts it there. New bytes read as zeros.
  virtual Task<Status> Resize(std::int64_t size) = 0;
  // Covers the writes that had returned when it was called.
  virtual Task<Status> Sync() = 0;
};

struct FileEntry {
  std::string name;
  std::int64_t size_bytes = 0;
  std::uint64_t stamp = 0;  // Stays while the file is written, but a copy of it has another.
};

// One flat directory. Creating, renaming and removing are durable when they return.
class Disk {
 public:
  virtual ~Disk() = default;

  // Creates the file if it is missing.
  virtual Task<Result<std::shared_ptr<File>>> Open(std::string name) = 0;
  // Sorted by name.
  virtual Task<Result<std::vector<FileEntry>>> List() = 0;
  // Replaces `to`.
  virtual Task<Status> Rename(std::string from, std::string to) = 0;
  // Succeeds if the file is missing. Those who have it open can still use it.
  virtual Task<Status> Remove(std::string name) = 0;
  // What its file system has left, if that is known.
  virtual Task<std::optional<std::int64_t>> FreeBytes() { co_return std::nullopt; }
};

}  // namespace upwell
