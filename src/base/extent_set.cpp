#include "base/extent_set.h"

#include "base/check.h"

namespace upwell {

void ExtentSet::Add(Extent extent) {
  if (extent.size_bytes <= 0) return;
  const std::int64_t end = extent.end();
  for (auto near = From(extent.offset - 1); near && near->offset <= end; near = From(end)) {
    const bool is_before = near->end() == extent.offset;
    UPWELL_CHECK(is_before || near->offset == end, "{}+{} is free already", near->offset,
                 near->size_bytes);
    Erase(*near);
    extent = {is_before ? near->offset : extent.offset, extent.size_bytes + near->size_bytes};
    if (!is_before) break;
  }
  Insert(extent);
}

void ExtentSet::Remove(Extent extent) {
  for (std::int64_t at = extent.offset; at < extent.end();) {
    const std::optional<Extent> met = From(at);
    if (!met || met->offset >= extent.end()) return;
    Erase(*met);
    Insert({met->offset, extent.offset - met->offset});
    Insert({extent.end(), met->end() - extent.end()});
    at = met->end();
  }
}

std::optional<Extent> ExtentSet::From(std::int64_t offset) const {
  const auto found = offset_by_end_.upper_bound(offset);
  if (found == offset_by_end_.end()) return std::nullopt;
  return Extent{found->second, found->first - found->second};
}

bool ExtentSet::Covers(Extent extent) const {
  const std::optional<Extent> met = From(extent.offset);
  return met && met->offset <= extent.offset && extent.size_bytes <= met->end() - extent.offset;
}

bool ExtentSet::Touches(Extent extent) const {
  const std::optional<Extent> met = From(extent.offset);
  return met && met->offset < extent.end();
}

std::optional<Extent> ExtentSet::BestFit(std::int64_t size_bytes) const {
  const auto found = size_and_offset_.lower_bound({size_bytes, INT64_MIN});
  if (found == size_and_offset_.end()) return std::nullopt;
  return Extent{found->second, found->first};
}

std::optional<Extent> ExtentSet::LargestBelow(std::int64_t size_bytes) const {
  auto found = size_and_offset_.lower_bound({size_bytes, INT64_MIN});
  if (found == size_and_offset_.begin()) return std::nullopt;
  --found;
  return Extent{found->second, found->first};
}

void ExtentSet::Insert(Extent extent) {
  if (extent.size_bytes <= 0) return;
  offset_by_end_.emplace(extent.end(), extent.offset);
  size_and_offset_.emplace(extent.size_bytes, extent.offset);
  size_bytes_ += extent.size_bytes;
}

void ExtentSet::Erase(Extent extent) {
  offset_by_end_.erase(extent.end());
  size_and_offset_.erase({extent.size_bytes, extent.offset});
  size_bytes_ -= extent.size_bytes;
}

}  // namespace upwell
