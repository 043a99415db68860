#include "grid/excerpt.h"

#include <algorithm>
#include <cstring>

#include "grid/copy.h"
#include "grid/points.h"
#include "grid/rows.h"

namespace upwell {
namespace {

constexpr std::int64_t kCellsPerMaskWord = 64;

// The regions' rows, as ranges of cells in C order, sorted.
std::vector<std::pair<std::int64_t, std::int64_t>> RowsOfRegions(const Regions& regions,
                                                                 const Box& whole) {
  std::vector<std::pair<std::int64_t, std::int64_t>> rows;
  for (Box starts : regions) {
    Range& last = starts[RowDim(whole)];
    const std::int64_t length = last.count();
    last.stop = last.start + 1;
    for (const std::int64_t first : OffsetsOf(starts, whole, 0))
      rows.emplace_back(first, first + length);
  }
  std::ranges::sort(rows);
  return rows;
}

// Moves the rows' cells that are not fill to the front, and sets their bits. Gives their bytes.
template <typename Cell>
std::int64_t KeepRows(std::span<const std::pair<std::int64_t, std::int64_t>> rows,
                      std::string_view fill, std::byte* cells, std::span<std::uint64_t> mask) {
  std::byte* to = cells;
  for (std::int64_t i = 0; const auto& [first, stop] : rows) {
    for (i = std::max(i, first); i < stop; ++i) {
      const bool kept = std::memcmp(cells + i * sizeof(Cell), fill.data(), sizeof(Cell)) != 0;
      std::memmove(to, cells + i * sizeof(Cell), sizeof(Cell));
      to += kept ? sizeof(Cell) : 0;
      mask[i / kCellsPerMaskWord] |= std::uint64_t{kept} << (i % kCellsPerMaskWord);
    }
  }
  return to - cells;
}

}  // namespace

Box RegionOf(const Layout& layout, const Cut& cut) {
  Box region = cut.box;
  for (int dim = 0; dim < region.rank(); ++dim) {
    const std::int64_t start = region[dim].start % layout.chunk_shape[dim];
    region[dim] = {start, start + (region[dim].count() - 1) * region[dim].step + 1};
  }
  return region;
}

bool IsInOneOf(const Box& region, const Regions& regions) {
  const auto is_within = [](const Range& inner, const Range& outer) {
    return inner.start >= outer.start && inner.stop <= outer.stop;
  };
  return std::ranges::any_of(
      regions, [&](const Box& other) { return std::ranges::equal(region, other, is_within); });
}

std::optional<ChunkCells> ExcerptOf(const Layout& layout, const ChunkCells& cells,
                                    const Regions& regions) {
  const std::int64_t cell_bytes = layout.cell_bytes();
  const auto keep_rows = cell_bytes == 1   ? KeepRows<std::uint8_t>
                         : cell_bytes == 2 ? KeepRows<std::uint16_t>
                         : cell_bytes == 4 ? KeepRows<std::uint32_t>
                         : cell_bytes == 8 ? KeepRows<std::uint64_t>
                                           : nullptr;
  if (keep_rows == nullptr) return std::nullopt;
  const Box whole = layout.BoxOf({});
  const Bytes plain = Bytes::Allocate(layout.chunk_bytes());
  for (const Box& region : regions)
    cells.CopyTo(layout, region, whole, whole, plain.mutable_data());
  std::vector<std::uint64_t> head(1 + Range{0, whole.cell_count(), kCellsPerMaskWord}.count());
  FillCells(std::as_writable_bytes(std::span(head).first(1)), layout.fill_value);
  const std::int64_t kept_bytes = keep_rows(RowsOfRegions(regions, whole), layout.fill_value,
                                            plain.mutable_data(), std::span(head).subspan(1));
  const std::array parts{Bytes::Copy(std::as_bytes(std::span(head))), plain.Slice(0, kept_bytes)};
  return ChunkCells::FromMasked(Bytes::Join(parts), whole.cell_count(), cell_bytes);
}

}  // namespace upwell
