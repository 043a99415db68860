#include "grid/cover.h"

#include <algorithm>

#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxParts = 64;  // Past this, it subtracts no more.

// The indices of `range` from `start` up to, but without, `stop`.
Range Within(const Range& range, std::int64_t start, std::int64_t stop) {
  const std::int64_t skipped = Range{range.start, start, range.step}.count();
  return {range.start + skipped * range.step, std::min(range.stop, stop), range.step};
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

}  // namespace upwell
