#include "log/datasets/late_writes.h"

#include <algorithm>

#include "base/status.h"
#include "log/datasets/step_rules.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

using Role = RunRoles::Role;

// A variable of another order may restart without its readers' knowledge, so their word proves
// nothing.
RangeSet TurnedSince(const Series& source, Version last_turn) {
  RangeSet steps;
  for (const Turn& turn : source.array->steps.turns) {
    if (source.is_ordered() && turn.axis == source.axis && turn.version > last_turn)
      steps.Add(turn.steps.start, turn.steps.stop);
  }
  return steps;
}

RangeSet StepsWritten(const CommittedWrite& write, const Series& late) {
  RangeSet steps;
  for (const CommittedWrite::Part& part : write.parts) {
    const Range& own = part.box[late.axis];
    if (part.array->id() == late.array->id() && !part.clears()) steps.Add(own.start, own.stop);
  }
  return steps;
}

Status FollowRead(const Series& source, const Series& late, const RangeSet& steps,
                  Version last_turn, AttemptBook& book) {
  const RangeSet turned = TurnedSince(source, last_turn) & steps;
  const RerunMarks& marks = source.array->steps.RerunAlong(source.axis);
  if (turned.empty() && ((marks.asked.value_or(RangeSet()) | marks.superseded) & steps).empty())
    return {};
  AttemptBook::Run& run = book.OpenRunOf(late);
  const auto read = std::ranges::find(run.sheets, source.array->id(), &AttemptSheet::id);
  AttemptSheet& sheet = book.SheetOf(late);
  if (read == run.sheets.end() || (*read)->role != Role::kLeader || sheet.role != Role::kFollower)
    return {};
  const RangeSet awaited = (*read)->asked() & steps;
  sheet.asked() = sheet.asked() | awaited;
  if ((turned - awaited).empty()) return {};
  return Error(Code::kInvalidArgument,
               "the run has restarted at step {} since this process read that step, so what it "
               "writes to '{}' may be derived from the old run; read the step again",
               (turned - awaited).runs().begin()->first, late.array->spec.name);
}

}  // namespace

void BeginLateWrite(const Range& steps, AttemptBook::Run& run, AttemptSheet& late) {
  if (!late.asked().Touches(steps)) return;
  Version asked_at{};
  for (const AttemptSheet* one : run.sheets) {
    if (one->role == Role::kLeader && one->is_ordered() && one->asked().Touches(steps))
      asked_at = std::max(asked_at, one->array->steps.LastWithdrawal(steps.stop));
  }
  for (const AttemptSheet* label : run.sheets) {
    const Version withdrawn_at = label->array->steps.LastWithdrawal(steps.stop);
    if (label->role != Role::kLabel || !label->is_ordered() || withdrawn_at == Version{} ||
        withdrawn_at < asked_at) {
      continue;
    }
    RangeSet taken;
    std::ignore = AddAmong(steps, late.asked() - WithdrawnSteps(*label->array), taken);
    late.Outdate(taken);
    late.asked() = late.asked() - taken;
  }
}

Status FollowReads(const Catalog& before, const CommittedWrite& write, AttemptBook& book) {
  std::map<Renewal::Place, RangeSet> written;  // Thousands of ranks may each tell of their reads.
  for (const auto& [id, read] : write.reads) {
    const auto source = before.Find(ArrayId{read.array()});
    if (!source || (source->steps.turns.empty() && source->steps.reruns.empty())) continue;
    const auto late = book.after().Find(id);
    const Result<Box> hull = DecodeBox(read.hull());
    if (!hull.ok() || hull->rank() != source->layout->rank) continue;
    for (int axis = 0; axis < hull->rank(); ++axis) {
      const auto dim = std::ranges::find(late->spec.dims, source->spec.dims[axis]);
      if (dim == late->spec.dims.end()) continue;
      const Series own{late, static_cast<int>(dim - late->spec.dims.begin())};
      const auto [all, is_new] = written.try_emplace({id, own.axis});
      if (is_new) all->second = StepsWritten(write, own);
      const RangeSet steps = all->second & RangeSet((*hull)[axis].start, (*hull)[axis].stop);
      UPWELL_TRY(FollowRead({source, axis}, own, steps, Version{read.last_turn()}, book));
    }
  }
  return {};
}

}  // namespace upwell
