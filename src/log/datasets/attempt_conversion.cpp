#include "log/datasets/attempt_conversion.h"

#include <algorithm>

#include "log/datasets/attempt_book.h"
#include "log/datasets/step_rules.h"

namespace upwell {
namespace {

// Those that it has not published, and has written since they were last withdrawn.
RangeSet StepsUnderWay(const AttemptSheet& sheet) {
  if (!sheet.old || !sheet.is_ordered()) return {};
  const ArrayEntry& array = *sheet.old;
  return sheet.StepsFrom(0) - sheet.blank - array.published -
         (WithdrawnSteps(array) - array.steps.rewritten);
}

RangeSet StepsLeftToWrite(const AttemptSheet& sheet) {
  const RerunMarks& marks = sheet.marks;
  if (!sheet.is_of_level7) return *marks.asked;
  RangeSet steps = (marks.superseded | marks.mixed) - (marks.superseded & marks.mixed);
  for (const auto& [step, tally] : marks.tallies) steps.Remove(step, step + 1);
  return steps;
}

}  // namespace

void ConvertMarksOfLevel7(std::span<AttemptSheet* const> sheets, RunRoles& roles,
                          const Catalog& catalog) {
  StepsOfModel left(sheets, roles, StepsLeftToWrite);
  // A write in another order shows only in its neighbours' marks, which may be an earlier rerun's.
  const bool has_other_order = std::ranges::any_of(sheets, [](const AttemptSheet* one) {
    return one->role == RunRoles::Role::kLeader && !one->is_ordered();
  });
  StepsOfModel begun(sheets, roles, [&](const AttemptSheet& leader) {
    const RerunMarks& marks = leader.marks;
    const RangeSet left_behind = has_other_order ? marks.superseded & marks.mixed : RangeSet();
    return marks.from ? StepsUnderWay(leader) | left_behind : RangeSet();
  });
  std::vector<std::pair<AttemptSheet*, RangeSet>> awaiting;
  for (AttemptSheet* sheet : sheets) {
    if (!sheet->is_of_level7) continue;
    awaiting.emplace_back(sheet, left.Around(*sheet) - begun.Around(*sheet) -
                                     roles.PublishedAround(sheet->id(), catalog));
  }
  for (const auto& [sheet, open] : awaiting) {
    RangeSet own = sheet->marks.superseded | sheet->marks.mixed;
    if (sheet->role == RunRoles::Role::kFollower) own = own | StepsUnderWay(*sheet);
    sheet->asked() = own & open;
    // A second `unpublish` made level 7 forget that a rerun had outdated a late variable's step.
    const bool is_hidden = sheet->role == RunRoles::Role::kFollower && sheet->is_ordered();
    sheet->Outdate(sheet->marks.superseded - (is_hidden ? RangeSet() : open));
    sheet->is_of_level7 = false;
  }
}

void MarkWithdrawnSteps(LogState& state) {
  const std::shared_ptr<const Catalog> before = state.catalog;
  AttemptBook book(*before, *before);
  const auto withdrawn = [](const AttemptSheet& sheet) {
    return sheet.is_ordered() ? WithdrawnSteps(*sheet.array) : RangeSet();
  };
  const auto rewritten = [&](const AttemptSheet& sheet) {
    return withdrawn(sheet) & sheet.array->steps.rewritten;
  };
  Catalog catalog = *before;
  for (const auto& [id, array] : before->arrays) {
    if (WithdrawnSteps(*array).empty()) continue;
    AttemptBook::Run& run = book.RunOf({array, array->layout->order_dim});
    if (!run.sheets.empty()) continue;
    book.Open(run);
    StepsOfModel withdrawn_by_any(run.sheets, run.roles, withdrawn);
    StepsOfModel rewritten_by_any(run.sheets, run.roles, rewritten);
    for (AttemptSheet* sheet : run.sheets) {
      if (sheet->role == RunRoles::Role::kLabel) continue;
      const RangeSet& all = withdrawn_by_any.Around(*sheet);
      const RangeSet& begun = rewritten_by_any.Around(*sheet);
      RerunMarks marks{.asked = (sheet->is_ordered() ? withdrawn(*sheet) & all : all) - begun};
      marks.mixed = (withdrawn(*sheet) & begun) - rewritten(*sheet) - sheet->blank;
      if (marks.empty()) continue;
      auto entry = std::make_shared<ArrayEntry>(*catalog.Find(sheet->id()));
      entry->steps.reruns[sheet->axis] = std::move(marks);
      catalog.Put(std::move(entry));
    }
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

}  // namespace upwell
