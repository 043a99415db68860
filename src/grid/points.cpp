#include "grid/points.h"

#include <cstring>
#include <type_traits>

#include "grid/rows.h"

namespace upwell {
namespace {

// Calls `copy(scattered, packed, size)` with each cell's places in bytes. A size that is known when
// compiling makes the copy one instruction.
template <typename Copy>
void ForEachCell(std::span<const std::int64_t> points, std::span<const std::int64_t> offsets,
                 std::int64_t cell_bytes, Copy copy) {
  const auto run = [&](auto size) {
    std::int64_t packed = 0;
    for (const std::int64_t point : points) {
      for (const std::int64_t offset : offsets)
        copy((point + offset) * size, packed++ * size, size);
    }
  };
  if (cell_bytes == 2) return run(std::integral_constant<std::int64_t, 2>());
  if (cell_bytes == 4) return run(std::integral_constant<std::int64_t, 4>());
  if (cell_bytes == 8) return run(std::integral_constant<std::int64_t, 8>());
  run(cell_bytes);
}

}  // namespace

std::vector<std::int64_t> OffsetsOf(Box part, const Box& whole, DimMask skipped) {
  for (int d = 0; d < part.rank(); ++d) {
    if ((skipped >> d & 1U) != 0) part[d] = {whole[d].start, whole[d].start + 1};
  }
  const Placement placement(part, whole);
  const int dim = RowDim(part);
  const std::int64_t length = part[dim].count();
  std::vector<std::int64_t> offsets;
  offsets.reserve(part.cell_count());
  ForEachRow(part, std::array{placement}, [&](const auto& starts) {
    for (std::int64_t i = 0; i < length; ++i)
      offsets.push_back(starts[0] + i * placement.strides[dim]);
  });
  return offsets;
}

void GatherCells(std::span<const std::int64_t> points, std::span<const std::int64_t> offsets,
                 const std::byte* from, std::byte* to, std::int64_t cell_bytes) {
  ForEachCell(points, offsets, cell_bytes, [=](auto scattered, auto packed, auto size) {
    std::memcpy(to + packed, from + scattered, size);
  });
}

void ScatterCells(std::span<const std::int64_t> points, std::span<const std::int64_t> offsets,
                  const std::byte* from, std::byte* to, std::int64_t cell_bytes) {
  ForEachCell(points, offsets, cell_bytes, [=](auto scattered, auto packed, auto size) {
    std::memcpy(to + scattered, from + packed, size);
  });
}

}  // namespace upwell
