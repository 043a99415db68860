// Hands out the space of one file.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace upwell {

struct Extent {
  std::int64_t offset = 0;
  std::int64_t size_bytes = 0;

  std::int64_t end() const { return offset + size_bytes; }
};

using Extents = absl::InlinedVector<Extent, 1>;

// Starts with no space.
class ExtentAllocator {
 public:
  // Space beyond the limit is not handed out, and is forgotten when it is freed. All of it must be
  // freed before the limit rises again.
  void SetLimit(std::int64_t limit_bytes);

  // The best fit, or else several extents. Gives nothing if it would take more than `max_extents`.
  std::optional<Extents> Allocate(std::int64_t size_bytes, std::size_t max_extents);
  // Takes just this extent, if all of it is free.
  bool Claim(Extent extent);
  void Free(Extent extent);

  std::int64_t limit_bytes() const { return limit_bytes_; }
  std::int64_t free_bytes() const { return free_bytes_; }

 private:
  void Insert(Extent gap);
  void Erase(Extent gap);

  std::int64_t limit_bytes_ = 0;
  std::int64_t free_bytes_ = 0;
  absl::btree_map<std::int64_t, std::int64_t> size_by_offset_;
  absl::btree_set<std::pair<std::int64_t, std::int64_t>> size_and_offset_;
};

}  // namespace upwell
