#include "grid/cuts.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"

namespace upwell {
namespace {

// Requires a range that is not empty.
std::int64_t LastOf(const Range& range) { return range.start + (range.count() - 1) * range.step; }

}  // namespace

Range Clip(const Range& range, std::int64_t low, std::int64_t high) {
  const std::int64_t stop = std::min(range.stop, high);
  const std::int64_t skipped = Range{range.start, low, range.step}.count();
  if (skipped >= Range{range.start, stop, range.step}.count()) return {low, low, range.step};
  return {range.start + skipped * range.step, stop, range.step};
}

// Along each dimension, a step longer than the chunk gives every index a chunk of its own, and any
// other step skips no chunk.
Cuts::Cuts(const Layout& layout, const Box& box) : layout_(layout), box_(box) {
  UPWELL_CHECK(box.rank() == layout.rank, "box {} rank {}", ToString(box), layout.rank);
  for (int dim = 0; dim < layout.rank; ++dim) {
    const Range& range = box[dim];
    const std::int64_t length = layout.chunk_shape[dim];
    counts_[dim] = range.count();
    if (counts_[dim] > 0 && range.step <= length) {
      counts_[dim] = LastOf(range) / length - range.start / length + 1;
    }
    if (__builtin_mul_overflow(size_, counts_[dim], &size_)) size_ = INT64_MAX;
  }
}

std::int64_t Cuts::CoordAt(int dim, std::int64_t index) const {
  const std::int64_t length = layout_.chunk_shape[dim];
  return (box_[dim].start + index * std::max(box_[dim].step, length)) / length;
}

void Cuts::ForEachLattice(auto visit) const {
  const std::vector<Epoch>& epochs = layout_.epochs;
  if (epochs.empty()) return visit(*this, layout_);
  const int order = layout_.order_dim;
  const auto start_of = [&](std::size_t epoch) {
    return epoch < epochs.size() ? epochs[epoch].first_step * layout_.chunk_shape[order]
                                 : INT64_MAX;
  };
  const auto between = [&](std::int64_t low, std::int64_t high) {
    Box part = box_;
    part[order] = Clip(box_[order], low, high);
    return Cuts(layout_, part);
  };
  visit(between(0, start_of(0)), layout_);
  for (std::size_t epoch = 0; epoch < epochs.size(); ++epoch)
    visit(between(start_of(epoch), start_of(epoch + 1)), epochs[epoch]);
}

// A shard is a sum with one term for each partition dimension, so the list grows by dimensions.
void Cuts::AppendShardsOn(const auto& lattice, std::vector<ShardId>& shards) const {
  if (size_ == 0) return;
  const std::size_t first = shards.size();
  shards.push_back(static_cast<ShardId>(lattice.shard_offset));
  for (int dim = 0; dim < layout_.rank; ++dim) {
    if (lattice.shard_strides[dim] == 0) continue;
    const std::size_t sums = shards.size() - first;
    shards.resize(first + sums * counts_[dim]);
    for (std::int64_t index = counts_[dim] - 1; index >= 0; --index) {
      const std::int64_t term = layout_.ShardTerm(lattice, dim, CoordAt(dim, index));
      for (std::size_t i = 0; i < sums; ++i) {
        const std::int64_t sum = Raw(shards[first + i]) + term;
        shards[first + index * sums + i] =
            static_cast<ShardId>(sum < lattice.shard_count ? sum : sum - lattice.shard_count);
      }
    }
  }
}

// The chunks lie in rows along the longest dimension, and the shards repeat along a row.
void Cuts::ForEachOn(const auto& lattice, ShardId shard,
                     const std::function<void(const ChunkKey&)>& visit) const {
  if (size_ == 0) return;
  const auto along = static_cast<int>(std::ranges::max_element(counts_) - counts_.begin());
  const std::int64_t length = counts_[along];
  std::int64_t period = lattice.shard_strides[along] == 0 ? 1 : length;
  if (box_[along].step <= layout_.chunk_shape[along])
    period = std::min(period, lattice.shard_count * layout_.slices);
  absl::InlinedVector<std::int64_t, 8> terms(period);
  for (std::int64_t i = 0; i < period; ++i)
    terms[i] = layout_.ShardTerm(lattice, along, CoordAt(along, i));
  for (std::int64_t row = 0; row < size_ / length; ++row) {
    Coords coords{};
    std::int64_t sum = lattice.shard_offset;
    std::int64_t rest = row;
    for (int dim = layout_.rank - 1; dim >= 0; --dim) {
      if (dim == along) continue;
      coords[dim] = CoordAt(dim, rest % counts_[dim]);
      rest /= counts_[dim];
      sum += layout_.ShardTerm(lattice, dim, coords[dim]);
    }
    const std::int64_t shards = lattice.shard_count;
    const std::int64_t wanted =
        Raw(shard) < shards ? (Raw(shard) + shards - sum % shards) % shards : -1;
    for (std::int64_t first = 0; first < period; ++first) {
      if (terms[first] != wanted) continue;
      for (std::int64_t index = first; index < length; index += period) {
        coords[along] = CoordAt(along, index);
        visit(layout_.KeyOf(coords));
      }
    }
  }
}

void Cuts::AppendShards(std::vector<ShardId>& shards) const {
  ForEachLattice([&](const Cuts& part, const auto& on) { part.AppendShardsOn(on, shards); });
}

void Cuts::ForEachIn(ShardId shard, const std::function<void(const ChunkKey&)>& visit) const {
  ForEachLattice([&](const Cuts& part, const auto& on) { part.ForEachOn(on, shard, visit); });
}

ChunkKey Cuts::ChunkAt(std::int64_t ordinal) const {
  UPWELL_CHECK(ordinal >= 0 && ordinal < size_, "cut {} of {}", ordinal, size_);
  Coords coords{};
  for (int dim = layout_.rank - 1; dim >= 0; --dim) {
    coords[dim] = CoordAt(dim, ordinal % counts_[dim]);
    ordinal /= counts_[dim];
  }
  return layout_.KeyOf(coords);
}

Cut Cuts::operator[](std::int64_t ordinal) const {
  const ChunkKey chunk = ChunkAt(ordinal);
  return {chunk, CutOf(layout_, box_, chunk)};
}

Box CutOf(const Layout& layout, const Box& box, const ChunkKey& chunk) {
  Box cut = layout.BoxOf(chunk);
  for (int dim = 0; dim < layout.rank; ++dim) {
    cut[dim] = Clip(box[dim], cut[dim].start, cut[dim].stop);
  }
  return cut;
}

bool MayOverlap(const Box& a, const Box& b) {
  return std::ranges::equal(a, b, [](const Range& x, const Range& y) {
    return Clip(x, y.start, y.stop).count() > 0 && Clip(y, x.start, x.stop).count() > 0 &&
           (x.start - y.start) % std::gcd(x.step, y.step) == 0;
  });
}

}  // namespace upwell
