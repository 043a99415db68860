#include "grid/cover.h"

#include <algorithm>
#include <cstdint>
#include <cstring>

#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxParts = 64;  // Past this, it subtracts no more.

// The indices of `range` from `start` up to, but without, `stop`.
Range Within(const Range& range, std::int64_t start, std::int64_t stop) {
  const std::int64_t skipped = Range{range.start, start, range.step}.count();
  return {range.start + skipped * range.step, std::min(range.stop, stop), range.step};
}

// `value` has the size of a Word. Has no early exit, so the compiler compares many cells at once.
template <typename Word>
bool NoWordIs(std::span<const std::byte> cells, std::string_view value) {
  Word wanted = 0;
  std::memcpy(&wanted, value.data(), value.size());
  Word found = 0;
  for (std::size_t i = 0; i < cells.size() / sizeof(Word); ++i) {
    Word cell = 0;
    std::memcpy(&cell, cells.data() + i * sizeof cell, sizeof cell);
    found |= cell == wanted ? 1 : 0;
  }
  return found == 0;
}

}  // namespace

void Uncovered::Subtract(const Box& box) {
  const auto dense = [](const Range& range) { return range.step == 1 || range.count() == 1; };
  if (parts_.size() > kMaxParts || !std::ranges::all_of(box, dense)) return;
  for (std::size_t i = parts_.size(); i-- > 0;) {
    if (!MayOverlap(parts_[i], box)) continue;
    Box rest = parts_[i];
    parts_[i] = parts_.back();
    parts_.pop_back();
    for (int dim = 0; dim < box.rank(); ++dim) {
      const Range whole = rest[dim];
      const std::int64_t stop = box[dim].start + box[dim].count();
      for (const Range& outside :
           {Within(whole, whole.start, box[dim].start), Within(whole, stop, whole.stop)}) {
        rest[dim] = outside;
        if (rest.cell_count() > 0) parts_.push_back(rest);
      }
      rest[dim] = Within(whole, box[dim].start, stop);
    }
  }
}

bool NoCellIs(std::span<const std::byte> cells, std::string_view value) {
  switch (value.size()) {
    case 1:
      return NoWordIs<std::uint8_t>(cells, value);
    case 2:
      return NoWordIs<std::uint16_t>(cells, value);
    case 4:
      return NoWordIs<std::uint32_t>(cells, value);
    case 8:
      return NoWordIs<std::uint64_t>(cells, value);
    default:
      for (std::size_t at = 0; at < cells.size(); at += value.size()) {
        if (std::memcmp(cells.data() + at, value.data(), value.size()) == 0) return false;
      }
      return true;
  }
}

}  // namespace upwell
