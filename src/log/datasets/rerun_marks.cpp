#include "log/datasets/rerun_marks.h"

#include <algorithm>

#include "grid/coverage.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

// Writes to further steps are not counted, so those stay mixed.
constexpr std::size_t kMaxTallies = 1024;

void DropIdleTallies(RerunMarks& marks) {
  std::erase_if(marks.tallies, [&](const auto& tally) {
    return !marks.mixed.Covers(tally.first, tally.first + 1);
  });
}

}  // namespace

int MarkedAxis(const ArrayEntry& array, const pb::Edit::Steps& unpublish) {
  return unpublish.rerun().has_axis() ? unpublish.rerun().axis() : array.layout->order_dim;
}

RangeSet MarkedRuns(const google::protobuf::RepeatedField<std::int64_t>& bounds,
                    const RangeSet& within) {
  RangeSet steps;
  for (int i = 0; i + 1 < bounds.size(); i += 2) steps.Add(bounds[i], bounds[i + 1]);
  return steps & within;
}

void TallyWrite(const Coords& shape, const Box& box, int axis, RerunMarks& marks) {
  if (!marks.mixed.Touches(box[axis])) return;
  Box all = box;
  for (int dim = 0; dim < box.rank(); ++dim) all[dim] = {0, shape[dim]};
  const std::uint64_t whole = FingerprintOfCells(all, axis);
  const std::uint64_t part = FingerprintOfCells(box, axis);
  RangeSet covered;
  std::size_t visits = 0;
  for (const Range& run : (marks.mixed - marks.superseded).Ranges()) {
    const Range steps = Clip(box[axis], run.start, run.stop);
    if (part == whole && steps.step == 1) {
      covered.Add(steps.start, steps.stop);
      continue;
    }
    for (std::int64_t i = 0; i < steps.count() && visits < kMaxTallies; ++i, ++visits) {
      const std::int64_t step = steps.start + i * steps.step;
      const bool has_room = marks.tallies.size() < kMaxTallies || marks.tallies.contains(step);
      if (part == whole || (has_room && (marks.tallies[step] += part) == whole))
        covered.Add(step, step + 1);
    }
  }
  Unmark(covered, marks);
}

void Unmark(const RangeSet& steps, RerunMarks& marks) {
  if (steps.empty()) return;
  marks.superseded = marks.superseded - steps;
  marks.mixed = marks.mixed - steps;
  DropIdleTallies(marks);
}

void NotePublished(const RangeSet& steps, RerunMarks& marks) {
  Unmark(steps, marks);
  if (marks.from < steps.stop()) marks.from.reset();
}

bool Meets(const RerunMarks& marks, const Range& steps) {
  if (marks.footprint && marks.footprint->IsIn(steps)) return true;
  return marks.superseded.Touches(steps) || marks.mixed.Touches(steps) ||
         marks.blank.Touches(steps) || (marks.asked && marks.asked->Touches(steps));
}

bool MeetsMarks(const ArrayEntry& array, const Box& box) {
  return std::ranges::any_of(array.steps.reruns,
                             [&](const auto& own) { return Meets(own.second, box[own.first]); });
}

}  // namespace upwell
