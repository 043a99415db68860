#include "log/datasets/attempt_sheet.h"

#include "base/limits.h"
#include "log/datasets/footprints.h"
#include "log/datasets/rerun_marks.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/ticket_rules.h"
#include "log/state/breadth.h"

namespace upwell {
namespace {

RangeSet BlankStepsOf(const ArrayEntry& array, int axis) {
  const int order = array.layout->order_dim;
  const RangeSet to_come(array.spec.shape[axis], kMaxExtent);
  if (axis == order) return array.steps.unwritten | array.dropped | to_come;
  const std::int64_t rows = array.spec.shape[order];
  if (rows == 0 || array.steps.unwritten.Covers(0, rows)) return {0, kMaxExtent};
  return array.steps.RerunAlong(axis).blank | to_come;
}

// Every reader, of any release, shows fill where a late variable is withdrawn and not rewritten.
void DeriveShownSteps(const LogState& state, const AttemptSheet& sheet, ArrayEntry& array) {
  StepMarks& steps = array.steps;
  RangeSet hidden = sheet.marks.superseded | sheet.marks.mixed;
  if (sheet.role == RunRoles::Role::kLabel) hidden = sheet.relabelled;
  hidden = hidden - sheet.blank;
  const RangeSet standing = hidden - WithdrawnSteps(array);
  if (array.settled_steps) array.settled_steps = SettledSteps(array);
  array.published = array.published - hidden - sheet.relabelled;
  steps.passed_over = steps.passed_over | standing;
  steps.rewritten = (steps.rewritten | (sheet.vouched & WithdrawnSteps(array))) - hidden;
  steps.unlabelled = steps.unlabelled - sheet.taken;
  if (!standing.empty()) NoteRestart(state, array);
}

void MarkBySheet(const AttemptSheet& sheet, CatalogDraft& draft, ArrayEntry& array) {
  const LogState& state = draft.state();
  if (sheet.is_late()) {
    if (sheet.is_ordered()) {
      DeriveShownSteps(state, sheet, array);
    } else if (!(sheet.marks.mixed - array.steps.RerunAlong(sheet.axis).mixed).empty()) {
      NoteRestart(state, array);
    }
  }
  if (!sheet.relabelled.empty()) {
    draft.EndName(array.spec.name);
    NoteRestart(state, array);
  }
  for (const Turn& turn : sheet.turns) NoteTurn(turn, array);
  Remark(array, sheet.axis, [&](RerunMarks& marks) { marks = sheet.marks; });
}

}  // namespace

AttemptSheet::AttemptSheet(Series now, std::shared_ptr<const ArrayEntry> before)
    : Series(std::move(now)), old(std::move(before)) {
  if (old) marks = old->steps.RerunAlong(axis);
  is_of_level7 = !marks.asked && !marks.empty();
  if (!marks.asked) marks.asked.emplace();
  blank = BlankStepsOf(old ? *old : *array, axis);
  if (old && is_ordered()) freed = WithdrawnSteps(*old) & array->dropped;
}

RangeSet AttemptSheet::StepsFrom(std::int64_t first) const {
  return {first, (old ? old : array)->spec.shape[axis]};
}

void AttemptSheet::Outdate(const RangeSet& steps) {
  marks.mixed = marks.mixed | (steps - blank);
  std::erase_if(marks.tallies,
                [&](const auto& tally) { return steps.Covers(tally.first, tally.first + 1); });
}

void AttemptSheet::Accept(const RangeSet& steps) { Unmark(steps, marks); }

void AttemptSheet::Empty(const RangeSet& steps) {
  if (old) emptied = emptied | (is_ordered() ? steps : steps - blank);
  blank = blank | steps;
  if (marks.footprint && steps.Covers(marks.footprint->step, marks.footprint->step + 1))
    marks.footprint = {.step = marks.footprint->step, .caller = marks.footprint->caller};
  Accept(steps);
}

void AttemptSheet::EndRestartAt(const RangeSet& steps) {
  if (marks.from < steps.stop()) marks.from.reset();
}

void AttemptSheet::Forget() { marks = {.asked = RangeSet()}; }

std::optional<Renewal::Steps> AttemptSheet::Finish() const {
  AttemptSheet done = *this;
  RerunMarks& kept = done.marks;
  // Along its order, an array knows its blank steps anyway.
  kept.blank = is_ordered() ? RangeSet()
               : kept.from  ? blank
                            : blank & (*kept.asked | kept.superseded);
  if (!kept.from && kept.footprint && !HasGaps(*kept.footprint, *this)) kept.footprint.reset();
  const RerunMarks& present = array->steps.RerunAlong(axis);
  const bool is_as_it_is = kept.empty() ? present.empty() : kept == present;
  const bool derives = is_late() && (!vouched.empty() || !relabelled.empty() ||
                                     !(array->steps.unlabelled & taken).empty());
  if (is_as_it_is && !derives && emptied.empty() && turns.empty()) return std::nullopt;
  const bool is_label = role == RunRoles::Role::kLabel;
  return Renewal::Steps{emptied, writes_emptied && !is_label, is_label,
                        std::bind_front(MarkBySheet, std::move(done))};
}

const RangeSet& StepsOfModel::Around(const AttemptSheet& sheet) {
  const auto [known, is_new] = by_pace_.try_emplace(roles_.PaceOf(sheet.id()));
  for (const AttemptSheet* other : is_new ? sheets_ : sheets_.first(0)) {
    if (other->role == RunRoles::Role::kLeader && roles_.IsBesideOrAbove(sheet.id(), other->id()))
      known->second = known->second | steps_of_(*other);
  }
  return known->second;
}

}  // namespace upwell
