#include "host/read_buffers.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/units.h"
#include "runtime/disk.h"

namespace upwell {
namespace {

constexpr std::size_t kHugePageBytes = 2 * kMiB;

// Not `aligned_alloc`: conda-forge's jemalloc lacks it, and so would have to free glibc's memory.
std::byte* AllocatePool() {
  void* pool = nullptr;
  UPWELL_CHECK(posix_memalign(&pool, kHugePageBytes, ReadBuffers::kPoolBytes) == 0,
               "cannot allocate {} bytes", ReadBuffers::kPoolBytes);
  return static_cast<std::byte*>(pool);
}

}  // namespace

ReadBuffers::ReadBuffers() : pool_(AllocatePool(), std::free) {
  madvise(pool_.get(), kPoolBytes, MADV_HUGEPAGE);  // Refused where there are no huge pages.
}

ReadBuffers& ReadBuffers::OfProcess() {
  // Never destroyed, since other threads may read while the process exits.
  static const auto& buffers = *new auto(std::make_shared<ReadBuffers>());
  return *buffers;
}

// The lowest room first, so that a lightly used pool has only one page resident.
Bytes ReadBuffers::Take(std::size_t size) {
  if (size >= kUnitBytes && size <= kMostBorrowedReadBytes) {
    const std::size_t count = (size + kUnitBytes - 1) / kUnitBytes;
    const std::size_t end =
        std::clamp(kBuffersOfOneSize * count, kLeastPartBytes / kUnitBytes, taken_.size());
    const std::lock_guard lock(mutex_);
    for (std::size_t first = 0, unit = 0; unit < end; ++unit) {
      if (taken_[unit]) first = unit + 1;
      if (unit + 1 - first < count) continue;
      Mark(first, count, true);
      const auto give_back = [self = shared_from_this(), first, count](std::byte* /*data*/) {
        const std::lock_guard held(self->mutex_);
        self->Mark(first, count, false);
      };
      return Bytes::Adopt({pool_.get() + (first * kUnitBytes), give_back}, size);
    }
  }
  return Bytes::AllocateAligned(size);
}

void ReadBuffers::Mark(std::size_t first, std::size_t count, bool taken) {
  for (std::size_t unit = first; unit < first + count; ++unit) taken_[unit] = taken;
}

}  // namespace upwell
