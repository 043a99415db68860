#include "base/page_pool.h"

#include <absl/base/config.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cstdlib>

namespace upwell {
namespace {

// A smaller buffer would waste much of its last page, and a larger one is seldom asked for again.
constexpr std::size_t kLeastPooledBytes = 16 * kKiB;
constexpr std::size_t kMostPooledBytes = 128 * kMiB;
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
constexpr bool kUsesPool = false;  // It checks only the heap.
#else
constexpr bool kUsesPool = true;
#endif

constexpr std::int64_t kSpareDivisor = 4;
constexpr std::int64_t kLeastMappingBytes = 32 * kMiB;
// A mapping adds this part of what is in use, so even a large node has only about a hundred.
constexpr std::int64_t kMappingDivisor = 8;
// A buffer that no spare can hold is laid over one of the largest, if there is room beside it.
constexpr int kSparesToTry = 8;
constexpr int kRefilledPerCall = 16;

std::int64_t FloorTo(std::int64_t unit, std::int64_t bytes) { return bytes / unit * unit; }
std::int64_t CeilTo(std::int64_t unit, std::int64_t bytes) {
  return FloorTo(unit, bytes + unit - 1);
}

// The whole units within it. Its size may be negative.
Extent UnitsIn(std::int64_t unit, Extent extent) {
  const std::int64_t first = CeilTo(unit, extent.offset);
  return {first, FloorTo(unit, extent.end()) - first};
}

std::byte* AddressOf(Extent extent) { return std::bit_cast<std::byte*>(extent.offset); }

// A fork runs the handler that was registered first last. The pool's must be that one, since
// threads free buffers while they hold locks that other handlers wait for.
[[gnu::constructor(101)]] void MakePoolFirst() { PagePool::OfProcess(); }

}  // namespace

PagePool::~PagePool() {
  for (const Extent& mapping : mappings_) munmap(AddressOf(mapping), mapping.size_bytes);
}

PagePool& PagePool::OfProcess() {
  static PagePool* const pool = [] {
    const auto unlock = [] { OfProcess().mutex_.unlock(); };
    pthread_atfork([] { OfProcess().mutex_.lock(); }, unlock, unlock);
    return new PagePool();
  }();
  return *pool;
}

std::byte* PagePool::Take(std::size_t size) {
  const std::int64_t size_bytes = CeilTo(kPageBytes, static_cast<std::int64_t>(size));
  std::unique_lock lock(mutex_);
  std::optional<Extent> taken = Place(size_bytes);
  if (!taken && Map(size_bytes)) taken = Place(size_bytes);
  if (!taken) return nullptr;
  // Its first use brings in all of a huge page that is untouched.
  for (const std::int64_t edge : {taken->offset, taken->end() - 1}) {
    const Extent page{FloorTo(kHugePageBytes, edge), kHugePageBytes};
    if (!spare_.Touches(page) && free_.Covers(page)) spare_.Add(page);
  }
  free_.Remove(*taken);
  spare_.Remove(*taken);
  used_bytes_ += size_bytes;
  const bool trims = ExcessBytes() > 0;
  lock.unlock();
  if (trims) Trim(size_bytes + (2 * kHugePageBytes));
  return AddressOf(*taken);
}

void PagePool::GiveBack(std::byte* buffer, std::size_t size) {
  const Extent extent{std::bit_cast<std::int64_t>(buffer),
                      CeilTo(kPageBytes, static_cast<std::int64_t>(size))};
  std::unique_lock lock(mutex_);
  free_.Add(extent);
  spare_.Add(extent);
  used_bytes_ -= extent.size_bytes;
  const bool trims = !limit_bytes_ && ExcessBytes() > 0;
  lock.unlock();
  if (trims) Trim();
}

std::optional<Extent> PagePool::Place(std::int64_t size_bytes) const {
  if (const auto fit = spare_.BestFit(size_bytes)) return Extent{fit->offset, size_bytes};
  std::optional<Extent> spare = spare_.LargestBelow(size_bytes);
  for (int i = 0; spare && i < kSparesToTry; ++i, spare = spare_.LargestBelow(spare->size_bytes)) {
    if (const auto gap = free_.From(spare->offset); gap && gap->size_bytes >= size_bytes)
      return Extent{std::min(spare->offset, gap->end() - size_bytes), size_bytes};
  }
  if (const auto fit = free_.BestFit(size_bytes)) return Extent{fit->offset, size_bytes};
  return std::nullopt;
}

bool PagePool::Map(std::int64_t size_bytes) {
  const std::int64_t wanted_bytes =
      std::max({size_bytes, kLeastMappingBytes, used_bytes_ / kMappingDivisor});
  const std::int64_t mapped_bytes = CeilTo(kHugePageBytes, wanted_bytes) + kHugePageBytes;
  void* const start =
      mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) return false;
  madvise(start, mapped_bytes, MADV_HUGEPAGE);  // Refused where there are no huge pages.
  mappings_.push_back({std::bit_cast<std::int64_t>(start), mapped_bytes});
  free_.Add(UnitsIn(kHugePageBytes, mappings_.back()));
  return true;
}

// Returning less than a huge page would break one up.
std::int64_t PagePool::ExcessBytes() const {
  const std::int64_t kept_bytes =
      limit_bytes_ ? std::max<std::int64_t>(*limit_bytes_ - used_bytes_, 0)
                   : std::max(kLeastSpareLimitBytes, used_bytes_ / kSpareDivisor);
  const std::int64_t excess_bytes = spare_.size_bytes() - kept_bytes;
  return excess_bytes >= kHugePageBytes ? excess_bytes : 0;
}

PagePool::Spares PagePool::LimitGrowth(std::int64_t room_bytes) {
  const std::scoped_lock lock(mutex_);
  limit_bytes_ = used_bytes_ + spare_.size_bytes() + room_bytes;
  return {spare_.size_bytes(), ExcessBytes()};
}

void PagePool::Trim(std::int64_t most_bytes) {
  std::unique_lock lock(mutex_);
  for (std::int64_t left_bytes = std::min(most_bytes, ExcessBytes()); left_bytes > 0;) {
    const std::optional<Extent> extent = SpareToReturn(left_bytes);
    if (!extent) return;
    left_bytes -= extent->size_bytes;
    Return(*extent, lock);
    // Another thread may be at it too.
    left_bytes = std::min(left_bytes, std::max(ExcessBytes(), kHugePageBytes));
  }
}

// Whole huge pages, which are quick to return and to get back. Or else the least useful spare.
std::optional<Extent> PagePool::SpareToReturn(std::int64_t wanted_bytes) const {
  const std::optional<Extent> largest = spare_.LargestBelow(INT64_MAX);
  const Extent whole = UnitsIn(kHugePageBytes, largest.value_or(Extent()));
  if (whole.size_bytes <= 0) return spare_.BestFit(0);
  const std::int64_t size_bytes = std::min(whole.size_bytes, CeilTo(kHugePageBytes, wanted_bytes));
  return Extent{whole.end() - size_bytes, size_bytes};
}

void PagePool::ReturnRefilled() {
  std::unique_lock lock(mutex_);
  for (int i = 0; i < kRefilledPerCall; ++i) {
    const std::optional<Extent> gap = free_.From(refilled_from_);
    refilled_from_ = gap ? gap->end() : 0;
    if (!gap) return;
    if (!spare_.Touches(*gap)) Return(*gap, lock);
  }
}

// Other threads carry on meanwhile, and find it taken.
void PagePool::Return(Extent extent, std::unique_lock<std::mutex>& lock) {
  free_.Remove(extent);
  spare_.Remove(extent);
  lock.unlock();
  // The system's pages may be larger than ours, and the rest of one may be in use.
  if (const Extent pages = UnitsIn(getpagesize(), extent); pages.size_bytes > 0)
    madvise(AddressOf(pages), pages.size_bytes, MADV_DONTNEED);
  lock.lock();
  free_.Add(extent);
  // A process may be short of addresses too.
  std::erase_if(mappings_, [&](const Extent& mapping) {
    const Extent usable = UnitsIn(kHugePageBytes, mapping);
    if (usable.offset >= extent.end() || usable.end() <= extent.offset || !free_.Covers(usable) ||
        spare_.Touches(usable) || munmap(AddressOf(mapping), mapping.size_bytes) != 0) {
      return false;
    }
    free_.Remove(usable);
    return true;
  });
}

std::shared_ptr<std::byte> TryAllocate(std::size_t size, BufferStart start) {
  const bool is_pooled = kUsesPool && size >= kLeastPooledBytes && size <= kMostPooledBytes;
  if (std::byte* pooled = is_pooled ? PagePool::OfProcess().Take(size) : nullptr)
    return {pooled, [size](std::byte* data) { PagePool::OfProcess().GiveBack(data, size); }};

  void* buffer = nullptr;
  if (start == BufferStart::kAnywhere && size <= kMostPooledBytes) {
    buffer = std::malloc(std::max<std::size_t>(size, 1));
    // Not `aligned_alloc`: conda-forge's jemalloc lacks it, and so would have to free glibc's
    // memory.
  } else if (posix_memalign(&buffer, PagePool::kPageBytes, std::max<std::size_t>(size, 1)) != 0) {
    return nullptr;
  } else if (size > kMostPooledBytes) {
    madvise(buffer, size, MADV_HUGEPAGE);
  }
  if (buffer == nullptr) return nullptr;
  return {static_cast<std::byte*>(buffer), std::free};
}

}  // namespace upwell
