// Keeps a process's resident memory within its cap and a fixed allowance, by measuring it.
#pragma once

#include <cstdint>
#include <functional>

#include "base/units.h"

namespace upwell {

// The host's side of it. Empty where the process is not the node's own, as in a simulation.
struct ProcessMemory {
  std::function<std::int64_t()> resident_bytes;
  std::function<void()> return_freed_pages;
  // The same on another thread. Gives false, and does nothing, while an earlier one runs.
  std::function<bool()> start_returning_freed_pages;
  // The pool of buffers keeps spare pages only while the process grows by no more than this, which
  // may be negative. Gives the size of those that it had.
  std::function<std::int64_t(std::int64_t room_bytes)> limit_spare_pages;
};

// No count of buffers can be whole: libraries have their own, and the allocator rounds sizes up
// and keeps freed pages. So whatever the allowance does not cover is taken out of the cap.
class Footprint {
 public:
  static constexpr std::int64_t kLeastAllowanceBytes = 64 * kMiB;

  // `trim` evicts until the counted bytes are within `limit_bytes()`.
  Footprint(std::int64_t cap_bytes, ProcessMemory process, std::function<void()> trim);

  // What may be counted: the cap, or less while the process is near its bound.
  std::int64_t limit_bytes() const { return limit_bytes_; }

  // Call after `counted_bytes` grew by `grown_bytes`, which may not be resident yet.
  void NoteGrowth(std::int64_t counted_bytes, std::int64_t grown_bytes);
  // Call every few tens of milliseconds, for the memory that grows with no such note.
  void Check(std::int64_t counted_bytes, std::int64_t coming_bytes = 0);

 private:
  std::int64_t cap_bytes_;
  ProcessMemory process_;
  std::function<void()> trim_;
  std::int64_t limit_bytes_;
  std::int64_t unchecked_bytes_ = 0;
};

}  // namespace upwell
