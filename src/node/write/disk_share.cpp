#include "node/write/disk_share.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/units.h"

namespace upwell {
namespace {

constexpr int kSteps = 16;  // The two trade room in steps of this fraction of the disk.
// It leaves this part of the room to the file system's other users, such as etcd.
constexpr std::int64_t kLeftDivisor = 8;
constexpr std::int64_t kMostLeftBytes = kGiB;
// A file system with less room counts as a failed disk, once a write meets its end.
constexpr std::int64_t kLeastDiskBytes = 16 * kMiB;
// A cache that could not shrink is left alone for so many times as long as it tried.
constexpr int kRestsPerFailedShrink = 4;
constexpr Duration kWriteIsExpected = 10s;
constexpr Duration kCacheLimitLasts = 10min;

}  // namespace

std::int64_t DiskShare::journal_capacity_bytes() const {
  const std::int64_t capacity = JournalPart(disk_bytes_);
  if (Now() >= largest_write_.until) return capacity;
  return std::clamp(largest_write_.bytes / 3 * 4, capacity, JournalPart(most_bytes_));
}

void DiskShare::Expect(std::int64_t write_bytes) {
  if (write_bytes >= largest_write_.bytes || Now() >= largest_write_.until)
    largest_write_ = {write_bytes, Now() + kWriteIsExpected};
}

Task<> DiskShare::Measure() {
  const auto used_bytes = [this] { return journal_.used_bytes() + cache_.used_bytes(); };
  const std::int64_t used_before = used_bytes();
  const std::int64_t free_bytes = (co_await disk_.FreeBytes()).value_or(2 * most_bytes_);
  unmeasured_bytes_ = free_bytes / kSteps;
  const std::int64_t room = free_bytes + std::min(used_before, used_bytes());
  disk_bytes_ = std::min(
      most_bytes_, std::max(room - std::min(room / kLeftDivisor, kMostLeftBytes), kLeastDiskBytes));
  journal_.SetCapacity(JournalPart(disk_bytes_));
}

Task<bool> DiskShare::MakeRoom(std::int64_t bytes) {
  admitted_bytes_ += bytes;
  const absl::Cleanup handed_over = [&] { admitted_bytes_ -= bytes; };
  if ((unmeasured_bytes_ -= bytes) < 0) co_await Measure();
  if (CacheCapacity(0) >= cache_capacity_bytes_) co_return true;
  const auto turn = co_await resizing_.Acquire();
  const std::int64_t capacity = CacheCapacity(step_bytes() / 2);
  if (capacity >= cache_capacity_bytes_) co_return true;
  co_await ResizeCache(capacity);
  co_return cache_capacity_bytes_ <=
      std::max(capacity, disk_bytes_ - journal_bytes() - step_bytes());
}

Task<> DiskShare::Adjust() {
  co_await Measure();
  // A quota does not show in the free room.
  if (journal_.health().code() == Code::kNoSpace)
    cache_limit_ = {cache_.used_bytes() / 2, Now() + kCacheLimitLasts};
  const auto turn = co_await resizing_.Acquire();
  const std::int64_t capacity = CacheCapacity(step_bytes() / 2);
  if (capacity == cache_capacity_bytes_) co_return;
  cache_capacity_bytes_ = std::max(cache_capacity_bytes_, capacity);
  co_await ResizeCache(capacity);
}

Task<> DiskShare::ResizeCache(std::int64_t capacity_bytes) {
  const MonotonicTime began = Now();
  if (capacity_bytes < cache_.capacity_bytes() && began < next_shrink_) co_return;
  co_await cache_.SetCapacity(capacity_bytes);
  cache_capacity_bytes_ = cache_.capacity_bytes();
  if (cache_capacity_bytes_ > capacity_bytes)
    next_shrink_ = Now() + kRestsPerFailedShrink * (Now() - began);
}

std::int64_t DiskShare::step_bytes() const {
  return std::max<std::int64_t>(1, disk_bytes_ / kSteps);
}

// Leaves the journal a step beyond what it needs, for the segments that it prepares ahead.
std::int64_t DiskShare::CacheCapacity(std::int64_t incoming_bytes) const {
  const std::int64_t steps = (journal_bytes() + incoming_bytes) / step_bytes() + 2;
  return std::clamp<std::int64_t>(disk_bytes_ - steps * step_bytes(), 0,
                                  Now() < cache_limit_.until ? cache_limit_.bytes : disk_bytes_);
}

}  // namespace upwell
