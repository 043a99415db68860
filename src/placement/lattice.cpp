#include "placement/lattice.h"

#include <algorithm>
#include <numeric>

namespace upwell {
namespace {

constexpr std::int64_t kMaxCandidates = 128;
constexpr std::int64_t kMaxTilesScored = 256;  // Along one dimension.
constexpr std::int64_t kNeighbourhood = 3;     // Tiles that one read is likely to span.

// How many tiles land on each shard.
using Histogram = std::vector<double>;

Histogram Extend(const Histogram& before, std::int64_t tiles, std::int64_t stride) {
  const std::int64_t shards = std::ssize(before);
  Histogram after(before.size());
  for (std::int64_t shard = 0; shard < shards; ++shard) {
    if (before[shard] == 0) continue;
    for (std::int64_t tile = 0, to = shard; tile < tiles; ++tile) {
      after[to] += before[shard] / static_cast<double>(tiles);
      to = to + stride < shards ? to + stride : to + stride - shards;
    }
  }
  return after;
}

// The chance that two tiles share a bin, relative to a perfectly even spread.
double Crowding(const Histogram& shards, std::int64_t bins) {
  Histogram folded(bins);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) folded[shard % bins] += shards[shard];
  return std::inner_product(folded.begin(), folded.end(), folded.begin(), 0.0) *
         static_cast<double>(bins);
}

}  // namespace

// Greedy, from the last dimension to the first.
std::vector<std::int64_t> ChooseShardStrides(const ArraySpec& spec, std::int64_t shard_count,
                                             std::int64_t node_count) {
  std::vector<std::int64_t> strides(spec.shape.size());
  const std::int64_t nodes = std::clamp<std::int64_t>(node_count, 1, shard_count);
  Histogram whole(shard_count);
  whole[0] = 1;
  Histogram nearby = whole;
  bool first = true;
  for (std::size_t dim = spec.shape.size(); dim-- > 0;) {
    if (std::ranges::count(spec.partition, spec.dims[dim]) == 0) continue;
    // The ordering dimension is the one that grows.
    const std::int64_t tiles =
        spec.dims[dim] == spec.order
            ? kMaxTilesScored
            : std::clamp<std::int64_t>((spec.shape[dim] + spec.chunks[dim] - 1) / spec.chunks[dim],
                                       1, kMaxTilesScored);
    const std::int64_t near_tiles = std::min(tiles, kNeighbourhood);
    std::int64_t best = 1 % shard_count;
    double least = 1e300;
    const std::int64_t candidates = first ? 0 : std::min(shard_count - 1, kMaxCandidates);
    for (std::int64_t stride = 1; stride <= candidates; ++stride) {
      const Histogram spread = Extend(whole, tiles, stride);
      const double cost = 4 * Crowding(spread, nodes) + Crowding(spread, shard_count) / 4 +
                          Crowding(Extend(nearby, near_tiles, stride), nodes);
      if (cost < least - 1e-9) {
        least = cost;
        best = stride;
      }
    }
    strides[dim] = best;
    whole = Extend(whole, tiles, best);
    nearby = Extend(nearby, near_tiles, best);
    first = first && tiles == 1;
  }
  return strides;
}

std::vector<std::int64_t> ChooseRowStrides(const ArraySpec& spec, std::int64_t shard_count) {
  std::vector<std::int64_t> strides(spec.shape.size());
  std::int64_t stride = 1 % shard_count;
  const auto add = [&](std::size_t dim) {
    if (std::ranges::count(spec.partition, spec.dims[dim]) == 0) return;
    // Once the rows fill all shards alike any stride is even, but zero would stack neighbours.
    strides[dim] = stride != 0 ? stride : std::min(kNeighbourhood, shard_count - 1);
    const std::int64_t tiles = (spec.shape[dim] + spec.chunks[dim] - 1) / spec.chunks[dim];
    stride = strides[dim] * (std::max<std::int64_t>(tiles, 1) % shard_count) % shard_count;
  };
  const auto order =
      static_cast<std::size_t>(std::ranges::find(spec.dims, spec.order) - spec.dims.begin());
  for (std::size_t dim = spec.shape.size(); dim-- > 0;) {
    if (dim != order) add(dim);
  }
  if (order < spec.shape.size()) add(order);
  return strides;
}

}  // namespace upwell
