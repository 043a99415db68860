#include "client/cluster/buffers.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <bit>
#include <cstdlib>

#include "base/check.h"
#include "base/units.h"

// The headers of an old C library lack it, and an old kernel refuses it, which does no harm.
#ifndef MADV_POPULATE_WRITE
#define MADV_POPULATE_WRITE 23
#endif

namespace upwell {
namespace {

// Sizes in this range are rounded up to one of four for each power of two, and recycled.
constexpr std::size_t kSmallestBytes = kSmallestRecycledBytes;
constexpr std::size_t kLargestBytes = kLargestRecycledBytes;
constexpr std::size_t kPageBytes = 4 * kKiB;
constexpr std::size_t kHugePageBytes = 2 * kMiB;
// For the whole process, and for one size. Past them, buffers are freed.
constexpr std::size_t kMaxSpareBytes = 64 * kMiB;
constexpr std::size_t kMaxSparesOfSize = 32;

constexpr std::size_t CapacityOf(std::size_t kind) {
  return kSmallestBytes / 4 * (4 + kind % 4) << kind / 4;
}

constexpr std::size_t KindOf(std::size_t size) {
  std::size_t kind = 4 * (std::bit_width(size / kSmallestBytes) - 1);
  while (CapacityOf(kind) < size) ++kind;
  return kind;
}

constexpr std::size_t kKinds = KindOf(kLargestBytes) + 1;

std::array<std::array<std::atomic<std::byte*>, kMaxSparesOfSize>, kKinds> spares;
std::atomic<std::size_t> spare_bytes;
std::atomic<std::size_t> next_to_trim;

std::byte* TakeSpare(std::size_t kind) {
  for (std::atomic<std::byte*>& slot : spares[kind]) {
    if (std::byte* spare = slot != nullptr ? slot.exchange(nullptr) : nullptr) {
      spare_bytes -= CapacityOf(kind);
      return spare;
    }
  }
  return nullptr;
}

void KeepSpare(std::size_t kind, std::byte* buffer) {
  if ((spare_bytes += CapacityOf(kind)) <= kMaxSpareBytes) {
    for (std::atomic<std::byte*>& slot : spares[kind]) {
      std::byte* empty = nullptr;
      if (slot == nullptr && slot.compare_exchange_strong(empty, buffer)) return;
    }
  }
  spare_bytes -= CapacityOf(kind);
  std::free(buffer);
}

// Large buffers get huge pages, as NumPy's do. Without them, reading large slices ahead took longer
// than reading them on demand.
std::byte* AllocatePages(std::size_t size) {
  const bool huge = size >= (getenv("HUGE") ? 1 : 2) * kHugePageBytes;
  void* buffer = nullptr;  // conda-forge's jemalloc lacks `aligned_alloc`.
  if (posix_memalign(&buffer, huge ? kHugePageBytes : kPageBytes, size) != 0) return nullptr;
  if (huge) madvise(buffer, size, MADV_HUGEPAGE);
  return static_cast<std::byte*>(buffer);
}

// Sizes that are no longer asked for make room here, and not when a reader lets go of its cells.
std::byte* AllocateFresh(std::size_t kind, std::size_t size) {
  for (std::size_t i = 0; i < kKinds && spare_bytes > kMaxSpareBytes / 2; ++i)
    std::free(TakeSpare(next_to_trim++ % kKinds));
  std::byte* buffer = AllocatePages(CapacityOf(kind));
  if (buffer == nullptr) return nullptr;
  // One call maps the pages several times as fast as a fault for each does.
  madvise(buffer, size, MADV_POPULATE_WRITE);
  return buffer;
}

}  // namespace

std::shared_ptr<std::byte> AllocateCells(std::size_t size) {
  if (size < kSmallestBytes || size > kLargestBytes) {
    std::byte* cells = size > kLargestBytes
                           ? AllocatePages(size)
                           : static_cast<std::byte*>(std::malloc(std::max<std::size_t>(size, 1)));
    return cells != nullptr ? std::shared_ptr<std::byte>(cells, std::free) : nullptr;
  }
  const std::size_t kind = KindOf(size);
  std::byte* cells = TakeSpare(kind);
  if (cells == nullptr) cells = AllocateFresh(kind, size);
  if (cells == nullptr) return nullptr;
  return {cells, [kind](std::byte* spare) { KeepSpare(kind, spare); }};
}

Bytes AllocateMessageBuffer(std::size_t size) {
  std::shared_ptr<std::byte> cells = AllocateCells(size);
  UPWELL_CHECK(cells != nullptr, "cannot allocate {} bytes", size);
  return Bytes::Adopt(std::move(cells), size);
}

}  // namespace upwell
