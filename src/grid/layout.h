// An array's chunk grid, and the shard of each chunk.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "upwell/box.h"

namespace upwell {

using Coords = std::array<std::int64_t, kMaxRank>;  // Zero beyond the rank.

// Names a chunk. Keys sort by array, then along the ordering dimension, then by tile.
struct ChunkKey {
  ArrayId array{};
  std::uint32_t step = 0;                          // Its place along the ordering dimension.
  std::array<std::uint32_t, kMaxRank - 1> tile{};  // Its place along the others, in their order.

  auto operator<=>(const ChunkKey&) const = default;

  template <typename Hash>  // For absl's hash tables. Never let their order decide anything.
  friend Hash AbslHashValue(Hash hash, const ChunkKey& key) {
    return Hash::combine(std::move(hash), key.array, key.step, key.tile);
  }
};

std::string ToString(const ChunkKey& key);
std::string ToString(const Box& box);

// Numbers that the stored formats use.
enum class Codec : std::uint8_t { kNone = 0, kZstd = 1, kLz4 = 2, kZstdOfDifferences = 3 };

// Other shards for the chunks from one step on, until the next epoch's. See log/state/epochs.h.
struct Epoch {
  std::int64_t first_step = 0;  // A `ChunkKey::step`.
  Version since{};              // The record that began it, which also names it.
  Coords shard_strides{};       // These three are as in `Layout`.
  std::int64_t shard_offset = 0;
  std::int64_t shard_count = 1;
};

// The facts about an array that never change. Its shape does, so it is not here. A later layout
// may have more epochs, but gives every chunk that had been written by then the same shard.
//
// A chunk's image always has the whole chunk shape, in C order, even at the array's edge. Cells
// that nobody wrote hold the fill value, so growing an array touches no data.
struct Layout {
  ArrayId array{};
  int rank = 0;
  int order_dim = 0;
  Coords chunk_shape{};
  std::string fill_value;  // One cell.
  Codec codec = Codec::kNone;
  bool packs = false;  // Then `codec` is only for the chunks that it makes clearly smaller.
  // A chunk's shard is (shard_offset + its coordinates . shard_strides) modulo shard_count. The
  // stride is zero along dimensions that are not partition dimensions.
  Coords shard_strides{};
  std::int64_t shard_offset = 0;
  std::int64_t shard_count = 1;
  // A user's chunk that is long in time is stored as this many of these, which share its shard. So
  // the coordinate along the ordering dimension is divided by it first.
  std::int64_t slices = 1;
  std::vector<Epoch> epochs = {};  // Oldest first, which is also in the order of their steps.

  std::int64_t cell_bytes() const { return static_cast<std::int64_t>(fill_value.size()); }
  std::int64_t chunk_bytes() const;

  ChunkKey KeyOf(const Coords& chunk_coords) const;
  Coords CoordsOf(const ChunkKey& key) const;
  // The cells of the chunk's image, which may reach past the array's edge.
  Box BoxOf(const ChunkKey& key) const;
  ShardId ShardOf(const ChunkKey& key) const;
  // What a coordinate adds to the shard. The lattice is this layout, or one of its epochs.
  std::int64_t ShardTerm(const auto& lattice, int dim, std::int64_t coord) const {
    return (dim == order_dim ? coord / slices : coord) * lattice.shard_strides[dim] %
           lattice.shard_count;
  }

  // The name of the newest epoch that the box reaches, or zero. Two layouts of an array that agree
  // on it give the box's chunks the same shards.
  Version EpochOf(const Box& box) const;
  Version last_epoch() const { return epochs.empty() ? Version{} : epochs.back().since; }
  std::int64_t newest_shard_count() const {
    return epochs.empty() ? shard_count : epochs.back().shard_count;
  }
};

}  // namespace upwell
