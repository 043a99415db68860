#include "tiers/disk_cache/extent_allocator.h"

#include <algorithm>

namespace upwell {

void ExtentAllocator::SetLimit(std::int64_t limit_bytes) {
  const std::int64_t old_limit = std::exchange(limit_bytes_, limit_bytes);
  Free({old_limit, limit_bytes - old_limit});
  while (!size_by_offset_.empty()) {
    const Extent last{size_by_offset_.rbegin()->first, size_by_offset_.rbegin()->second};
    if (last.end() <= limit_bytes) break;
    Erase(last);
    Insert({last.offset, limit_bytes - last.offset});
  }
}

std::optional<Extents> ExtentAllocator::Allocate(std::int64_t size_bytes, std::size_t max_extents) {
  if (size_bytes > free_bytes_) return std::nullopt;
  Extents taken;
  while (size_bytes > 0 && taken.size() < max_extents) {
    auto gap = size_and_offset_.lower_bound({size_bytes, 0});
    if (gap == size_and_offset_.end()) --gap;
    taken.push_back({gap->second, std::min(gap->first, size_bytes)});
    Claim(taken.back());
    size_bytes -= taken.back().size_bytes;
  }
  if (size_bytes == 0) return taken;
  for (const Extent& extent : taken) Free(extent);
  return std::nullopt;
}

bool ExtentAllocator::Claim(Extent extent) {
  auto found = size_by_offset_.upper_bound(extent.offset);
  if (found == size_by_offset_.begin()) return false;
  --found;
  const Extent gap{found->first, found->second};
  if (extent.size_bytes > gap.end() - extent.offset) return false;
  Erase(gap);
  Insert({gap.offset, extent.offset - gap.offset});
  Insert({extent.end(), gap.end() - extent.end()});
  return true;
}

void ExtentAllocator::Free(Extent extent) {
  std::int64_t start = extent.offset;
  std::int64_t end = std::min(extent.end(), limit_bytes_);
  if (start >= end) return;
  if (const auto next = size_by_offset_.find(end); next != size_by_offset_.end()) {
    end += next->second;
    Erase({next->first, next->second});
  }
  if (auto before = size_by_offset_.lower_bound(start); before != size_by_offset_.begin()) {
    --before;
    if (before->first + before->second == start) {
      start = before->first;
      Erase({before->first, before->second});
    }
  }
  Insert({start, end - start});
}

void ExtentAllocator::Insert(Extent gap) {
  if (gap.size_bytes <= 0) return;
  size_by_offset_.emplace(gap.offset, gap.size_bytes);
  size_and_offset_.emplace(gap.size_bytes, gap.offset);
  free_bytes_ += gap.size_bytes;
}

void ExtentAllocator::Erase(Extent gap) {
  size_by_offset_.erase(gap.offset);
  size_and_offset_.erase({gap.size_bytes, gap.offset});
  free_bytes_ -= gap.size_bytes;
}

}  // namespace upwell
