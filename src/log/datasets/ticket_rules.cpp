#include "log/datasets/ticket_rules.h"

#include <algorithm>

#include "base/status.h"
#include "grid/cuts.h"
#include "log/datasets/cover.h"
#include "log/datasets/run_roles.h"
#include "log/records/ticket_basis.h"
#include "log/state/encoding.h"
#include "log/state/written_regions.h"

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

Status Overtaken(const ArrayEntry& array, bool has_turned) {
  return Error(Code::kInvalidArgument,
               "'{}' has {} since a part that writes it was made, so nothing was committed; make "
               "the parts again",
               array.spec.name,
               has_turned ? "restarted, or its step has got another time,"
                          : "been given that step by another commit");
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
    return Overtaken(*array, has_turned);
  }
  return {};
}

Status CheckTicketsSpareCells(const LogState& state, const pb::Change& change,
                              const CommittedWrite& write) {
  std::map<ArrayId, std::int64_t> first_added;
  for (const pb::Edit& edit : change.edits()) {
    const pb::TicketBasis& basis = edit.expect_shape().basis();
    const auto array = state.catalog->Find(ArrayId{edit.expect_shape().array()});
    if (!array || basis.shape_size() != array->layout->rank || HoldsItsDim(array->spec)) continue;
    const std::int64_t length = basis.shape(array->layout->order_dim);
    std::int64_t& first = first_added.try_emplace(array->id(), length).first->second;
    first = std::max<std::int64_t>(std::min(first, length), 0);
  }
  for (const CommittedWrite::Part& part : write.parts) {
    const auto first = first_added.find(part.array->id());
    if (first == first_added.end() || part.clears() || part.id == IdOf(change)) continue;
    const ArrayEntry& array = *state.catalog->Find(first->first);
    const int order = array.layout->order_dim;
    Box added = part.box;
    added[order] = Clip(added[order], first->second, array.spec.shape[order]);
    if (added.cell_count() > 0 && WouldOverwrite(state.history, array, added))
      return Overtaken(array, /*has_turned=*/false);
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
