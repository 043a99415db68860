#include "bench/values.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"
#include "grid/copy.h"

namespace upwell::bench {
namespace {

constexpr std::int64_t kLandSide = 16;

// SplitMix64's finalizer.
std::uint64_t Mix(std::uint64_t bits) {
  bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
  return bits ^ (bits >> 31);
}

// Cheap enough to vectorize. The mask clears the top bit of a float's exponent.
std::uint32_t WordOf(std::uint32_t row_key, std::uint32_t column_key) {
  const std::uint32_t bits = row_key + column_key;
  return (bits ^ (bits >> 15)) * 0x85ebca6b & 0xbfffffff;
}

std::uint64_t Extend(std::uint64_t key, std::int64_t index) {
  return Mix(key + 0x9e3779b97f4a7c15 * (index + 1));
}

// Checking a read should cost far less than the read.
#ifdef __x86_64__
[[gnu::target_clones("avx512f", "avx2", "default")]]
#endif
void MakeWords(std::uint32_t key, const std::uint32_t* column_keys, const std::uint32_t* land_mask,
               const std::uint32_t* land, std::uint32_t* __restrict row, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i)
    row[i] = (land[i] & land_mask[i]) | (WordOf(key, column_keys[i]) & ~land_mask[i]);
}

// Makes the values of a box, one row along its last dimension at a time.
class Rows {
 public:
  Rows(const Layout& layout, double land, const Box& box)
      : box_(box), cell_bytes_(layout.cell_bytes()), land_below_(land * UINT32_MAX) {
    const Range& last = box[box.rank() - 1];
    const std::int64_t words = (cell_bytes_ + 3) / 4;
    std::vector<std::uint32_t> fill(words);
    std::memcpy(fill.data(), layout.fill_value.data(), cell_bytes_);
    for (std::int64_t i = 0; i < last.count(); ++i) {
      for (std::int64_t word = 0; word < words; ++word) {
        column_keys_.push_back(Extend(word, last.start + i * last.step));
        land_keys_.push_back(Extend(0, (last.start + i * last.step) / kLandSide));
        land_row_.push_back(fill[word]);
      }
    }
    row_.resize(column_keys_.size());
    MarkLand(0);
  }

  // Gives `take` all the bytes in order, a run at a time.
  template <typename Take>
  void ForEach(Take&& take, int dim = 0, std::uint64_t key = 0) {
    const Range& range = box_[dim];
    if (dim + 1 == box_.rank()) return MakeRow(take, range.count(), key);
    for (std::int64_t i = 0, count = range.count(); i < count; ++i) {
      const std::int64_t band = (range.start + i * range.step) / kLandSide;
      if (dim + 2 == box_.rank() && std::exchange(band_, band) != band) MarkLand(Extend(1, band));
      ForEach(take, dim + 1, Extend(key, range.start + i * range.step));
    }
  }

 private:
  void MarkLand(std::uint32_t row_key) {
    land_mask_.resize(row_.size());
    std::ranges::transform(land_keys_, land_mask_.begin(),
                           [row_key, below = land_below_](auto key) {
                             return (row_key ^ key) < below ? UINT32_MAX : 0;
                           });
  }

  template <typename Take>
  void MakeRow(Take& take, std::int64_t cells, std::uint32_t key) {
    MakeWords(key, column_keys_.data(), land_mask_.data(), land_row_.data(), row_.data(),
              row_.size());
    const auto* made = reinterpret_cast<const std::byte*>(row_.data());
    if (cell_bytes_ % 4 == 0) return take(std::span(made, cells * cell_bytes_));
    for (std::int64_t cell = 0; cell < cells; ++cell) {
      take(std::span(made + cell * ((cell_bytes_ + 3) / 4 * 4), cell_bytes_));
    }
  }

  const Box& box_;
  std::int64_t cell_bytes_;
  std::uint32_t land_below_;
  std::int64_t band_ = -1;  // Of rows that have the same land.
  std::vector<std::uint32_t> column_keys_;
  std::vector<std::uint32_t> land_keys_;
  std::vector<std::uint32_t> land_mask_;
  std::vector<std::uint32_t> land_row_;
  std::vector<std::uint32_t> row_;
};

bool Holds(const Range& range, std::int64_t index) {
  return index >= range.start && index < range.stop && (index - range.start) % range.step == 0;
}

// The indices that two ranges share are evenly spaced, so the first two give them all.
Range Common(const Range& a, const Range& b) {
  Range common;
  for (std::int64_t i = 0; i < a.count(); ++i) {
    const std::int64_t index = a.start + i * a.step;
    if (!Holds(b, index)) continue;
    if (common.count() == 1) return {common.start, std::min(a.stop, b.stop), index - common.start};
    common = {index, index + 1};
  }
  return common;
}

}  // namespace

void MakeValues(const Layout& layout, double land, const Box& box, std::span<std::byte> out) {
  if (out.empty()) return;
  Rows(layout, land, box).ForEach([at = out.data()](std::span<const std::byte> run) mutable {
    at = std::ranges::copy(run, at).out;
  });
}

std::int64_t CountWrongCells(const Layout& layout, double land, const Box& box,
                             std::span<const std::byte> cells,
                             const std::function<std::vector<Box>()>& written) {
  const std::int64_t size = layout.cell_bytes();
  if (cells.empty()) return 0;
  bool same = true;
  Rows(layout, land, box).ForEach([&, at = cells.data()](std::span<const std::byte> run) mutable {
    same = same && std::memcmp(at, run.data(), run.size()) == 0;
    at += run.size();
  });
  if (same) return 0;

  const Bytes values = Bytes::Allocate(cells.size());
  MakeValues(layout, land, box, {values.mutable_data(), values.size()});
  std::vector<std::byte> oldest(cells.size());
  FillCells(oldest, layout.fill_value);
  for (Box part : written()) {
    for (int dim = 0; dim < box.rank(); ++dim) part[dim] = Common(box[dim], part[dim]);
    CopyCells(part, box, values.data(), box, oldest.data(), size);
  }
  std::int64_t wrong = 0;
  for (std::size_t at = 0; at < cells.size(); at += size) {
    wrong += static_cast<int>(std::memcmp(&cells[at], values.data() + at, size) != 0 &&
                              std::memcmp(&cells[at], &oldest[at], size) != 0);
  }
  return wrong;
}

}  // namespace upwell::bench
