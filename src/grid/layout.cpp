#include "grid/layout.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <vector>

namespace upwell {
namespace {

// Null if the step comes before them all.
const Epoch* EpochAt(const std::vector<Epoch>& epochs, std::int64_t step) {
  const auto after = std::ranges::upper_bound(epochs, step, {}, &Epoch::first_step);
  return after == epochs.begin() ? nullptr : &*std::prev(after);
}

}  // namespace

std::string ToString(const ChunkKey& key) {
  return fmt::format("array {} step {} tile {}", Raw(key.array), key.step,
                     fmt::join(key.tile, "."));
}

std::string ToString(const Box& box) {
  std::vector<std::string> ranges;
  for (const Range& range : box) {
    ranges.push_back(range.step == 1
                         ? fmt::format("{}:{}", range.start, range.stop)
                         : fmt::format("{}:{}:{}", range.start, range.stop, range.step));
  }
  return fmt::format("[{}]", fmt::join(ranges, ", "));
}

std::int64_t Layout::chunk_bytes() const {
  std::int64_t bytes = cell_bytes();
  for (int dim = 0; dim < rank; ++dim) bytes *= chunk_shape[dim];
  return bytes;
}

ChunkKey Layout::KeyOf(const Coords& chunk_coords) const {
  ChunkKey key{.array = array};
  for (int dim = 0, tile = 0; dim < rank; ++dim) {
    // No array reaches the last place, so a box from far outside one cannot name a real chunk.
    const auto place =
        static_cast<std::uint32_t>(std::min<std::int64_t>(chunk_coords[dim], UINT32_MAX));
    (dim == order_dim ? key.step : key.tile[tile++]) = place;
  }
  return key;
}

Coords Layout::CoordsOf(const ChunkKey& key) const {
  Coords coords{};
  for (int dim = 0, tile = 0; dim < rank; ++dim) {
    coords[dim] = dim == order_dim ? key.step : key.tile[tile++];
  }
  return coords;
}

Box Layout::BoxOf(const ChunkKey& key) const {
  const Coords coords = CoordsOf(key);
  Box box;
  for (int dim = 0; dim < rank; ++dim) {
    box.push_back({coords[dim] * chunk_shape[dim], (coords[dim] + 1) * chunk_shape[dim]});
  }
  return box;
}

ShardId Layout::ShardOf(const ChunkKey& key) const {
  const Coords coords = CoordsOf(key);
  const auto shard_in = [&](const auto& lattice) {
    std::int64_t sum = lattice.shard_offset;
    for (int dim = 0; dim < rank; ++dim) sum += ShardTerm(lattice, dim, coords[dim]);
    return static_cast<ShardId>(sum % lattice.shard_count);
  };
  const Epoch* epoch = EpochAt(epochs, key.step);
  return epoch != nullptr ? shard_in(*epoch) : shard_in(*this);
}

Version Layout::EpochOf(const Box& box) const {
  if (epochs.empty()) return {};
  const Epoch* epoch = EpochAt(epochs, (box[order_dim].stop - 1) / chunk_shape[order_dim]);
  return epoch != nullptr ? epoch->since : Version{};
}

}  // namespace upwell
