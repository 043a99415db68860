// Decides which archived images someone may still read.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/range_set.h"
#include "tiers/archive/index_format.h"

namespace upwell {

// Someone who may still read: the present, or a snapshot. It needs, of each chunk of its arrays
// whose `ChunkKey::step` is not dropped, the newest image at or before its version.
struct ReadableView {
  Version version{};
  std::map<ArrayId, RangeSet> dropped_steps;  // Has an entry for each of its arrays.

  bool Sees(const ChunkKey& chunk) const;
};

class Retention {
 public:
  explicit Retention(std::vector<ReadableView> views) : views_(std::move(views)) {}

  // Whether some view needs `rows[index]`. The rows are in order, and hold all of that chunk's.
  bool Needs(std::span<const ImageRow> rows, std::size_t index) const;

  // Digests all that the views say about images within these keys and versions. While it stays the
  // same, so does each such image's fate, and a subtree that was swept need not be read again.
  // Never zero.
  std::uint64_t Fingerprint(const ChunkKey& first, const ChunkKey& last, Version oldest,
                            Version newest) const;

 private:
  std::vector<ReadableView> views_;
};

}  // namespace upwell
