#include "node/write/disk_share.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace upwell {
namespace {

constexpr int kSteps = 16;  // The two trade room in steps of this fraction of the disk.

}  // namespace

Task<> DiskShare::MakeRoom(std::int64_t bytes) {
  admitted_bytes_ += bytes;
  const absl::Cleanup handed_over = [&] { admitted_bytes_ -= bytes; };
  if (CacheCapacity(0) >= cache_capacity_bytes_) co_return;
  const auto turn = co_await resizing_.Acquire();
  const std::int64_t capacity = CacheCapacity(step_bytes() / 2);
  if (capacity >= cache_capacity_bytes_) co_return;
  co_await cache_.SetCapacity(capacity);
  cache_capacity_bytes_ = capacity;
}

Task<> DiskShare::Adjust() {
  const auto turn = co_await resizing_.Acquire();
  const std::int64_t capacity = CacheCapacity(step_bytes() / 2);
  if (capacity == cache_capacity_bytes_) co_return;
  cache_capacity_bytes_ = std::max(cache_capacity_bytes_, capacity);
  co_await cache_.SetCapacity(capacity);
  cache_capacity_bytes_ = capacity;
}

std::int64_t DiskShare::step_bytes() const {
  return std::max<std::int64_t>(1, disk_bytes_ / kSteps);
}

// Leaves the journal a step beyond what it needs, for the segments that it prepares ahead.
std::int64_t DiskShare::CacheCapacity(std::int64_t incoming_bytes) const {
  const std::int64_t steps = (journal_bytes() + incoming_bytes) / step_bytes() + 2;
  return std::max<std::int64_t>(0, disk_bytes_ - steps * step_bytes());
}

}  // namespace upwell
