// Hands out the space of one file.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/extent_set.h"

namespace upwell {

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
  std::int64_t free_bytes() const { return free_.size_bytes(); }

 private:
  std::int64_t limit_bytes_ = 0;
  ExtentSet free_;
};

}  // namespace upwell
