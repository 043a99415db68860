// The free parts of a file or of an address space, found by place or by size.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace upwell {

struct Extent {
  std::int64_t offset = 0;
  std::int64_t size_bytes = 0;

  std::int64_t end() const { return offset + size_bytes; }
  bool operator==(const Extent&) const = default;
};

// Extents that touch are joined. Of several that are equally large, the lowest counts as smallest.
class ExtentSet {
 public:
  // None of it may be in the set. An empty one changes nothing.
  void Add(Extent extent);
  // Removes whatever the set has of it.
  void Remove(Extent extent);

  // The first that ends after `offset`.
  std::optional<Extent> From(std::int64_t offset) const;
  bool Covers(Extent extent) const;
  bool Touches(Extent extent) const;

  // The smallest that has at least this size.
  std::optional<Extent> BestFit(std::int64_t size_bytes) const;
  // The largest that has less than this size.
  std::optional<Extent> LargestBelow(std::int64_t size_bytes) const;

  std::int64_t size_bytes() const { return size_bytes_; }

 private:
  void Insert(Extent extent);
  void Erase(Extent extent);

  std::int64_t size_bytes_ = 0;
  absl::btree_map<std::int64_t, std::int64_t> offset_by_end_;
  absl::btree_set<std::pair<std::int64_t, std::int64_t>> size_and_offset_;
};

}  // namespace upwell
