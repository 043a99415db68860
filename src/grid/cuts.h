// Cuts a strided box along the chunk grid.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "grid/layout.h"
#include "upwell/box.h"

namespace upwell {

// The part of a box that lies in one chunk. Never empty.
struct Cut {
  ChunkKey chunk;
  Box box;  // In the array's coordinates, with the whole box's steps.
};

// The chunks that a box touches, numbered in C order. Chunks that a stride jumps over are left
// out. The numbering is part of the wire and stored formats. Construction and each lookup take
// time in proportion to the rank alone. `layout` must outlive this.
class Cuts {
 public:
  // Requires a box of the layout's rank, with positive steps and indices in 0..kMaxExtent.
  Cuts(const Layout& layout, const Box& box);

  // Saturates at the largest int64.
  std::int64_t size() const { return size_; }

  // These require `0 <= ordinal < size()`.
  ChunkKey ChunkAt(std::int64_t ordinal) const;
  Cut operator[](std::int64_t ordinal) const;

  // Appends the chunks' shards, in no order and perhaps repeated. Requires a box within an array.
  void AppendShards(std::vector<ShardId>& shards) const;
  // Visits the chunks of one shard, in no order, and leaps over the others. Requires the same.
  void ForEachIn(ShardId shard, const std::function<void(const ChunkKey&)>& visit) const;

 private:
  // The coordinate of the `index`th chunk touched along the dimension.
  std::int64_t CoordAt(int dim, std::int64_t index) const;
  // Visits the cuts of each part of the box that lies on one lattice, and that lattice.
  void ForEachLattice(auto visit) const;
  // These two require that all of the box lies on the lattice.
  void AppendShardsOn(const auto& lattice, std::vector<ShardId>& shards) const;
  void ForEachOn(const auto& lattice, ShardId shard,
                 const std::function<void(const ChunkKey&)>& visit) const;

  const Layout& layout_;
  Box box_;
  Coords counts_{};  // Chunks touched along each dimension.
  std::int64_t size_ = 1;
};

// The indices of `range` from `low` up to, but without, `high`.
Range Clip(const Range& range, std::int64_t low, std::int64_t high);

// The cells of `box` that lie in the chunk. May be empty.
Box CutOf(const Layout& layout, const Box& box, const ChunkKey& chunk);

// False only if the boxes share no cell. May be true for strided boxes that interleave.
bool MayOverlap(const Box& a, const Box& b);

}  // namespace upwell
