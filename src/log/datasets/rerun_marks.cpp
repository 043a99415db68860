#include "log/datasets/rerun_marks.h"

#include <algorithm>

#include "base/limits.h"
#include "grid/coverage.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

// Writes to further steps are not counted, so those stay mixed.
constexpr std::size_t kMaxTallies = 1024;

using Bounds = google::protobuf::RepeatedField<std::int64_t>;

RangeSet MarkedRuns(const Bounds& bounds, const RangeSet& within) {
  RangeSet steps;
  for (int i = 0; i + 1 < bounds.size(); i += 2) steps.Add(bounds[i], bounds[i + 1]);
  return steps & within;
}

void DropIdleTallies(RerunMarks& marks) {
  std::erase_if(marks.tallies, [&](const auto& tally) {
    return !marks.mixed.Covers(tally.first, tally.first + 1);
  });
}

}  // namespace

int MarkedAxis(const ArrayEntry& array, const pb::Edit::Steps& unpublish) {
  return unpublish.rerun().has_axis() ? unpublish.rerun().axis() : array.layout->order_dim;
}

void Supersede(const ArrayEntry& array, const pb::Edit::Steps& unpublish, RerunMarks& marks) {
  const pb::RerunMarks& given = unpublish.rerun();
  const int axis = MarkedAxis(array, unpublish);
  const std::int64_t from = given.has_axis() ? unpublish.marked_from() : unpublish.start();
  const RangeSet steps(from, array.spec.shape[axis]);
  const int order = array.layout->order_dim;
  RangeSet blank = array.steps.unwritten | array.dropped;
  if (axis != order) blank = blank.Covers(0, array.spec.shape[order]) ? steps : RangeSet();
  const RangeSet since_last(marks.from.value_or(kMaxExtent), kMaxExtent);
  const RangeSet written = (steps & since_last) - marks.superseded - blank;
  const RangeSet doubted = (marks.mixed - marks.superseded) & steps;
  marks.tallies.erase(marks.tallies.lower_bound(from), marks.tallies.end());
  if (unpublish.supersedes()) {
    marks.superseded = (marks.superseded - steps) | (steps - written);
    marks.mixed = marks.mixed | written;
    marks.from = std::min(from, marks.from.value_or(from));
  } else if (!doubted.empty() && doubted.runs().begin()->first == from) {
    // It vouches for that step alone. Later ones keep their cells too, and are in doubt.
    const RangeSet kept = (marks.superseded & steps) - blank;
    marks.superseded = marks.superseded - kept;
    marks.mixed = (marks.mixed | kept) - RangeSet(from, from + 1);
  } else {
    marks.superseded = (marks.superseded - steps) | MarkedRuns(given.superseded(), steps);
    marks.mixed = (marks.mixed - steps) | MarkedRuns(given.mixed(), steps);
    if (marks.from >= from) marks.from.reset();
  }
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

bool MeetsMarks(const ArrayEntry& array, const Box& box) {
  return std::ranges::any_of(array.steps.reruns, [&](const auto& own) {
    const auto& [axis, marks] = own;
    return marks.superseded.Touches(box[axis]) || marks.mixed.Touches(box[axis]);
  });
}

}  // namespace upwell
