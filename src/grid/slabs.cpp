#include "grid/slabs.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace upwell {
namespace {

// Of either layout, in one slab.
constexpr std::int64_t kMaxChunks = 16'384;

std::int64_t CeilDiv(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }

// The most that a box of that shape meets, if such boxes tile the region.
double ChunksMet(const Layout& layout, const Box& region, const Coords& shape) {
  double count = 1;
  for (int dim = 0; dim < layout.rank; ++dim) {
    const std::int64_t chunk = layout.chunk_shape[dim];
    const std::int64_t stride = shape[dim] < region[dim].count() ? shape[dim] : 0;
    const std::int64_t unit = std::gcd(chunk, stride);
    const std::int64_t latest_start = chunk - unit + region[dim].start % unit;
    count *= static_cast<double>(CeilDiv(latest_start + shape[dim], chunk));
  }
  return count;
}

}  // namespace

// A source chunk is read once for each slab that meets it, and a target chunk is written once for
// each. When memory cannot bring both to one, the two get the same count.
Slabs::Slabs(const Layout& from, const Layout& to, const Box& region, std::int64_t max_bytes)
    : region_(region), order_dim_(to.order_dim), done_(region.cell_count() == 0) {
  if (done_) return;
  const std::int64_t least_chunk_bytes = std::min(from.chunk_bytes(), to.chunk_bytes());
  const std::int64_t max_cells =
      std::min(max_bytes, kMaxChunks * least_chunk_bytes) / to.cell_bytes();
  Coords wanted{};
  double wanted_cells = 1;
  std::int64_t cells = 1;
  for (int dim = 0; dim < to.rank; ++dim) {
    const std::int64_t length = region[dim].count();
    shape_[dim] = dim == order_dim_ ? 1 : std::min(to.chunk_shape[dim], length);
    wanted[dim] = dim == order_dim_ ? length : std::min(from.chunk_shape[dim], length);
    wanted_cells *= static_cast<double>(std::max(wanted[dim], shape_[dim]));
    cells *= shape_[dim];
    corner_[dim] = region[dim].start;
  }
  const auto meets_too_many = [&] {
    return std::max(ChunksMet(from, region, shape_), ChunksMet(to, region, shape_)) > kMaxChunks;
  };
  for (int dim = 0; dim < to.rank; ++dim) {
    cells /= shape_[dim];
    while (shape_[dim] > 1 && meets_too_many()) shape_[dim] = CeilDiv(shape_[dim], 2);
    cells *= shape_[dim];
  }
  const auto grow = [&](int dim, std::int64_t length) {
    const std::int64_t unit = dim == order_dim_ ? 1 : to.chunk_shape[dim];
    cells /= shape_[dim];
    const std::int64_t least = shape_[dim];
    for (std::int64_t units = std::min(CeilDiv(length, unit), max_cells / cells / unit);;
         units /= 2) {
      shape_[dim] = std::clamp(units * unit, least, region[dim].count());
      if (shape_[dim] == least || !meets_too_many()) break;
    }
    cells *= shape_[dim];
  };
  const double passes = wanted_cells / static_cast<double>(std::max<std::int64_t>(max_cells, 1));
  grow(order_dim_,
       CeilDiv(wanted[order_dim_], std::max<std::int64_t>(1, std::llround(std::sqrt(passes)))));
  for (int dim = to.rank - 1; dim >= 0; --dim) {
    if (dim != order_dim_) grow(dim, wanted[dim]);
  }
  for (int dim = to.rank - 1; dim >= 0; --dim) grow(dim, region[dim].count());
}

std::optional<Box> Slabs::Next() {
  if (done_) return std::nullopt;
  Box slab;
  for (int dim = 0; dim < region_.rank(); ++dim) {
    slab.push_back({corner_[dim], std::min(corner_[dim] + shape_[dim], region_[dim].stop)});
  }
  const auto advance = [this](int dim) {
    corner_[dim] += shape_[dim];
    if (corner_[dim] < region_[dim].stop) return true;
    corner_[dim] = region_[dim].start;
    return false;
  };
  done_ = !advance(order_dim_);
  for (int dim = region_.rank() - 1; done_ && dim >= 0; --dim) {
    done_ = dim == order_dim_ || !advance(dim);
  }
  return slab;
}

}  // namespace upwell
