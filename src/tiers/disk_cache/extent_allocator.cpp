#include "tiers/disk_cache/extent_allocator.h"

#include <algorithm>
#include <utility>

namespace upwell {

void ExtentAllocator::SetLimit(std::int64_t limit_bytes) {
  const std::int64_t old_limit = std::exchange(limit_bytes_, limit_bytes);
  free_.Add({old_limit, limit_bytes - old_limit});
  free_.Remove({limit_bytes, old_limit - limit_bytes});
}

std::optional<Extents> ExtentAllocator::Allocate(std::int64_t size_bytes, std::size_t max_extents) {
  if (size_bytes > free_bytes()) return std::nullopt;
  Extents taken;
  while (size_bytes > 0 && taken.size() < max_extents) {
    std::optional<Extent> gap = free_.BestFit(size_bytes);
    if (!gap) gap = free_.LargestBelow(size_bytes);
    if (!gap) break;
    taken.push_back({gap->offset, std::min(gap->size_bytes, size_bytes)});
    free_.Remove(taken.back());
    size_bytes -= taken.back().size_bytes;
  }
  if (size_bytes == 0) return taken;
  for (const Extent& extent : taken) Free(extent);
  return std::nullopt;
}

bool ExtentAllocator::Claim(Extent extent) {
  if (!free_.Covers(extent)) return false;
  free_.Remove(extent);
  return true;
}

void ExtentAllocator::Free(Extent extent) {
  free_.Add({extent.offset, std::min(extent.end(), limit_bytes_) - extent.offset});
}

}  // namespace upwell
