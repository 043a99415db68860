#include "grid/coverage.h"

#include <map>
#include <string>

#include "base/bytes.h"

namespace upwell {

std::uint64_t FingerprintOfCells(const Box& box, int axis) {
  std::uint64_t product = 1;
  for (int dim = 0; dim < box.rank(); ++dim) {
    const Range& range = box[dim];
    if (dim == axis) continue;
    if (range.step != 1 && range.count() > 1) return 0;
    const auto edge = [dim](std::int64_t index) { return Checksum(std::to_string(index), dim); };
    product *= edge(range.start + range.count()) - edge(range.start);
  }
  return product;
}

RangeSet CoveredSteps(const Box& all, int axis, std::span<const Box> boxes) {
  const std::uint64_t whole = FingerprintOfCells(all, axis);
  RangeSet covered;
  std::map<std::int64_t, std::uint64_t> rises;  // Of the sum of the fingerprints, by step.
  for (const Box& box : boxes) {
    if (box.rank() != all.rank()) continue;
    const Range& steps = box[axis];
    if (steps.step < 1 || (steps.step != 1 && steps.count() > 1)) continue;
    const std::uint64_t part = FingerprintOfCells(box, axis);
    const std::int64_t stop = steps.start + steps.count();
    if (part == whole) covered.Add(steps.start, stop);
    rises[steps.start] += part;
    rises[stop] -= part;
  }
  std::uint64_t sum = 0;
  std::int64_t start = 0;
  for (const auto& [step, rise] : rises) {
    if (sum == whole) covered.Add(start, step);
    sum += rise;
    start = step;
  }
  return covered;
}

}  // namespace upwell
