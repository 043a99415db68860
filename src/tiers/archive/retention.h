// Decides which archived images someone may still read.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "base/range_set.h"
#include "tiers/archive/index_format.h"

namespace upwell {

// Someone who may still read: the present, or a snapshot. Of each chunk that it sees, it needs the
// newest image at or before its version.
struct ReadableView {
  // Says that the view of that version sees all chunks of the array but those of the freed steps.
  using Visit = std::function<void(ArrayId array, Version version, const RangeSet& freed_steps)>;
  using List = std::function<void(ArrayId first, ArrayId last, const Visit& visit)>;

  bool Sees(const ChunkKey& chunk) const { return sees(chunk); }

  Version version{};
  std::function<bool(const ChunkKey&)> sees;
  // Visits the arrays from `first` to `last`. Thousands of snapshots may see an array alike, so
  // only the newest of them need be visited, and through any view's `list`. May be empty.
  List list;
  // For a chunk that it does not see: no later view before this version does, unless it is the
  // last of all. May be empty.
  std::function<Version(const ChunkKey&)> next_to_see = {};
  // Tells it from other views of its version, and from itself once it sees less.
  std::uint64_t identity = 0;
};

// Oldest first. Copies share them, since each shard's write-back needs one for every moment.
class ReadableViews : public std::span<const ReadableView> {
 public:
  ReadableViews() = default;
  ReadableViews(std::vector<ReadableView> views);  // NOLINT(google-explicit-constructor)
  ReadableViews(std::initializer_list<ReadableView> views) : ReadableViews(std::vector(views)) {}

 private:
  std::shared_ptr<const std::vector<ReadableView>> owner_;
};

class Retention {
 public:
  explicit Retention(ReadableViews views) : views_(std::move(views)) {}

  // Whether some view needs `rows[index]`. The rows are in order, and hold all of that chunk's.
  bool Needs(std::span<const ImageRow> rows, std::size_t index) const;

  // Digests all that the views say about images within these keys and versions. While it stays the
  // same, so does each such image's fate, and a subtree that was swept need not be read again.
  // Never zero.
  std::uint64_t Fingerprint(const ChunkKey& first, const ChunkKey& last, Version oldest,
                            Version newest) const;

 private:
  ReadableViews views_;
};

}  // namespace upwell
