#include "log/datasets/ticket_rules.h"

#include <algorithm>

#include "base/status.h"
#include "log/datasets/run_roles.h"
#include "log/records/ticket_basis.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxTurns = 8;

RangeSet PublishedAlong(const Catalog& catalog, const Series& series) {
  if (series.is_ordered()) return series.array->published;
  RunRoles roles(catalog, RunRoles::KeyOf(catalog, series));
  return roles.PublishedAround(series.array->id(), catalog);
}

Range Overlap(const Range& one, const Range& other) {
  const std::int64_t start = std::max(one.start, other.start);
  return {start, std::max(start, std::min(one.stop, other.stop))};
}

}  // namespace

void NoteTurn(const Turn& turn, ArrayEntry& array) {
  std::vector<Turn>& turns = array.steps.turns;
  std::erase_if(turns, [&](const Turn& old) {
    return old.axis == turn.axis && Overlap(old.steps, turn.steps) == old.steps;
  });
  turns.push_back(turn);
  for (auto old = turns.begin(); turns.size() > kMaxTurns && old != turns.end(); ++old) {
    const auto next = std::ranges::find(old + 1, turns.end(), old->axis, &Turn::axis);
    if (next == turns.end()) continue;
    next->steps = {std::min(old->steps.start, next->steps.start),
                   std::max(old->steps.stop, next->steps.stop)};
    turns.erase(old);
    return;
  }
}

void DescribeTicket(const ArrayEntry& array, std::span<const Box> boxes, pb::TicketBasis& basis) {
  const std::vector<Turn>& turns = array.steps.turns;
  basis.set_last_turn(turns.empty() ? 0 : Raw(turns.back().version));
  basis.mutable_shape()->Assign(array.spec.shape.begin(), array.spec.shape.end());
  for (const Box& box : boxes) {
    pb::TicketBasis own;
    for (const Range& range : box) {
      own.add_starts(range.start);
      own.add_stops(range.stop);
    }
    JoinBases(own, basis);
  }
}

Status CheckTicketBasis(const Catalog& catalog, const std::shared_ptr<const ArrayEntry>& array,
                        const pb::TicketBasis& basis) {
  const int rank =
      std::min({array->layout->rank, basis.shape_size(), basis.starts_size(), basis.stops_size()});
  for (int axis = 0; axis < rank; ++axis) {
    const Range steps{basis.starts(axis), basis.stops(axis)};
    const bool has_turned = std::ranges::any_of(array->steps.turns, [&](const Turn& turn) {
      return turn.axis == axis && turn.version > Version{basis.last_turn()} &&
             Overlap(turn.steps, steps).count() > 0;
    });
    const Range added =
        Overlap(steps, {std::max<std::int64_t>(basis.shape(axis), 0), array->spec.shape[axis]});
    if (!has_turned &&
        (added.count() == 0 || !PublishedAlong(catalog, {array, axis}).Touches(added)))
      continue;
    return Error(Code::kInvalidArgument,
                 "'{}' has {} since a part that writes it was made, so nothing was committed; make "
                 "the parts again",
                 array->spec.name,
                 has_turned ? "restarted, or its step has got another time,"
                            : "been given that step by another commit");
  }
  return {};
}

bool IsRedoneAcross(const Catalog& catalog, const std::shared_ptr<const ArrayEntry>& array,
                    const Box& box, Version since) {
  return std::ranges::any_of(array->steps.turns, [&](const Turn& turn) {
    const Series series{array, turn.axis};
    const Range steps = Overlap(turn.steps, box[turn.axis]);
    if (turn.version <= since || series.is_ordered() || steps.count() == 0) return false;
    const RerunMarks& marks = array->steps.RerunAlong(turn.axis);
    const RangeSet written = RangeSet(marks.from.value_or(steps.stop), steps.stop) -
                             marks.superseded - marks.blank - marks.asked.value_or(RangeSet());
    return (written | PublishedAlong(catalog, series)).Touches(steps);
  });
}

}  // namespace upwell
