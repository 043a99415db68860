// The memory of large buffers, which is used over and over.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/extent_set.h"
#include "base/units.h"

namespace upwell {

// A fresh page costs several times as much as filling it. So freed pages stay resident as spares,
// and serve the next buffer of any size. They are huge pages where the system has those.
// See journal/page-pool.md.
//
// Thread-safe. The pool of the process may be used after a fork, and during an exit.
class PagePool {
 public:
  static constexpr std::int64_t kPageBytes = 4 * kKiB;
  static constexpr std::int64_t kHugePageBytes = 2 * kMiB;
  // Until `LimitGrowth`, spares are kept up to this size, or up to a quarter of the buffers in use.
  static constexpr std::int64_t kLeastSpareLimitBytes = 64 * kMiB;

  PagePool() = default;
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;
  // Its buffers must have been given back.
  ~PagePool();
  static PagePool& OfProcess();

  // Starts on a page. Null if the process can map no more. Requires a positive size.
  std::byte* Take(std::size_t size);
  // With the size that it was taken with.
  void GiveBack(std::byte* buffer, std::size_t size);

  // From now on, spares make way so that the pool grows by at most `room_bytes`, give or take a
  // huge page. That may be negative. The caller does so regularly, and calls `Trim` when there is
  // an excess: `GiveBack` no longer does, because its thread may have no time for that.
  struct Spares {
    std::int64_t size_bytes = 0;
    std::int64_t excess_bytes = 0;
  };
  Spares LimitGrowth(std::int64_t room_bytes);
  // Returns the spares that pass a limit to the kernel, or about so many of them.
  void Trim(std::int64_t most_bytes = INT64_MAX);
  // The kernel slowly fills returned pages in again, to make huge ones. Each call returns a few.
  void ReturnRefilled();

 private:
  std::optional<Extent> Place(std::int64_t size_bytes) const;
  bool Map(std::int64_t size_bytes);
  std::int64_t ExcessBytes() const;
  std::optional<Extent> SpareToReturn(std::int64_t wanted_bytes) const;
  void Return(Extent extent, std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::vector<Extent> mappings_;  // Offsets are addresses.
  ExtentSet free_;
  ExtentSet spare_;  // The part of `free_` that is taken to be resident.
  std::int64_t used_bytes_ = 0;
  std::optional<std::int64_t> limit_bytes_;  // For the used and the spare together.
  std::int64_t refilled_from_ = 0;
};

// Where a buffer starts. Direct I/O needs a page.
enum class BufferStart : std::uint8_t { kAnywhere, kOnPage };

// From the pool of the process if the size suits that, or else from the heap. Null if there is no
// memory. `Bytes::Allocate` is the same for sizes that cannot fail.
std::shared_ptr<std::byte> TryAllocate(std::size_t size,
                                       BufferStart start = BufferStart::kAnywhere);

}  // namespace upwell
