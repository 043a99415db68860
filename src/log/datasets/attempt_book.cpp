#include "log/datasets/attempt_book.h"

#include <algorithm>

#include "log/datasets/attempt_conversion.h"

namespace upwell {

AttemptSheet* AttemptBook::Find(const Series& series) {
  const auto found = sheets_.find({series.array->id(), series.axis});
  return found != sheets_.end() ? &found->second : nullptr;
}

AttemptSheet& AttemptBook::Add(const Series& series) {
  const ArrayId id = series.array->id();
  if (AttemptSheet* known = Find(series)) return *known;
  return sheets_.try_emplace({id, series.axis}, series, before_.Find(id)).first->second;
}

AttemptSheet& AttemptBook::SheetOf(const Series& series) {
  AttemptSheet& sheet = Add(series);
  if (sheet.is_of_level7) OpenRunOf(series);
  return sheet;
}

AttemptBook::Run& AttemptBook::RunOf(const Series& series) {
  const RunRoles::Key key = RunRoles::KeyOf(after_, series);
  const auto known = runs_.find(key);
  if (known != runs_.end()) return known->second;
  return runs_.emplace(key, Run{RunRoles(after_, key)}).first->second;
}

AttemptBook::Run& AttemptBook::Open(Run& run) {
  if (!run.sheets.empty()) return run;
  for (const Series& series : run.roles.series())
    run.sheets.emplace_back(&Add(series))->role = run.roles.RoleOf(series.array->id());
  if (std::ranges::any_of(run.sheets, &AttemptSheet::is_of_level7))
    ConvertMarksOfLevel7(run.sheets, run.roles, before_);
  // A step may come to be published without a `publish`, as when a variable is deleted.
  for (AttemptSheet* sheet : run.sheets) {
    const RangeSet& published = run.roles.PublishedAround(sheet->id(), before_);
    if (sheet->role == RunRoles::Role::kLabel) sheet->Forget();
    if (sheet->role == RunRoles::Role::kLeader) sheet->EndRestartAt(published);
    Conclude(*sheet, published);
  }
  return run;
}

Renewal::Plan AttemptBook::Finish() const {
  Renewal::Plan plan;
  for (const auto& [place, sheet] : sheets_) {
    auto steps = sheet.Finish();
    if (!steps) continue;
    if (steps->is_written) steps->run = RunRoles::KeyOf(after_, sheet).first;
    plan.emplace(place, *std::move(steps));
  }
  return plan;
}

void Conclude(AttemptSheet& sheet, const RangeSet& steps) {
  if (sheet.role == RunRoles::Role::kFollower) {
    const RangeSet back = (steps & sheet.asked()) - sheet.marks.mixed;
    sheet.Accept(back);
    sheet.vouched = sheet.vouched | (back - sheet.blank);
  } else {
    sheet.Accept(steps);
  }
  sheet.asked() = sheet.asked() - steps;
}

}  // namespace upwell
