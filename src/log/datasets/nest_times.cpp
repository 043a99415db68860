#include "log/datasets/nest_times.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace upwell {
namespace {

// The mean time from one step to the next, up to that one. Zero if it is not known.
Instant MeanPaceTo(const TimedRun& run, std::int64_t step) {
  const auto last = run.times->At(step, run.scale);
  if (!last) return 0;
  const std::int64_t first = run.times->stretches().front().start;
  return first < step ? (*last - run.times->At(first, run.scale).value_or(0)) / (step - first) : 0;
}

void AddToldTimes(CatalogDraft& draft, const ArrayEntry& array, const pb::StepTimes& told) {
  const auto newer = StepTimes::From(told);
  if (!newer || array.layout->rank != 1) return;
  StepTimes times = array.times ? *array.times : *newer;
  times.Add(*newer);
  if (array.times && times == *array.times) return;
  std::ignore = draft.Revise(Raw(array.id()), [&](ArrayEntry& entry) {
    entry.times = std::make_shared<const StepTimes>(std::move(times));
    return Status();
  });
}

}  // namespace

bool TellsTimeBetter(const TimedRun& one, const TimedRun& other) {
  const auto rank = [](const TimedRun& run) {
    const auto& stretches = run.times->stretches();
    return std::pair(std::ranges::any_of(stretches, &StepTimes::Stretch::pace_ms),
                     run.scale.calendar.has_value());
  };
  return rank(one) > rank(other);
}

RangeSet StepsAheadOfNest(const TimedRun& run, const TimedRun& nest) {
  if (!run.scale.CountsLike(nest.scale) || run.times->stretches().empty()) return {};
  const std::int64_t newest = nest.published.stop() - 1;
  const auto last = nest.times->At(newest, nest.scale);
  const auto before = nest.times->At(newest - 1, nest.scale);
  if (!last || !before || *last == *before) return {};
  const int sign = *last > *before ? 1 : -1;

  // Months differ by a tenth. A member at the run's own rate goes by index, whenever it began.
  const auto& stretches = run.times->stretches();
  Instant run_pace = MeanPaceTo(run, run.published.stop() - 1);
  if (run_pace == 0) run_pace = MeanPaceTo(run, stretches.back().stop - 1);
  const bool has_one_time = stretches.back().stop - stretches.front().start == 1;
  if (!has_one_time && sign * run_pace * 4 <= sign * MeanPaceTo(nest, newest) * 5) return {};

  // A time that is stored ahead tells better than the last pace.
  const auto next = nest.times->At(newest + 1, nest.scale);
  const Instant pace = next && sign * (*next - *last) > 0 ? *next - *last : *last - *before;
  const Instant due = *last + pace - pace / 8;  // Floats may have missed it.
  RangeSet ahead;
  for (const StepTimes::Stretch& one : stretches) {
    const auto steps = std::views::iota(one.start, one.stop);
    const auto is_reached = [&](std::int64_t step) {
      return sign * (run.times->At(step, run.scale).value_or(0) - due) < 0;
    };
    if (sign * one.pace_ms < 0) continue;
    const std::int64_t reached = std::ranges::partition_point(steps, is_reached) - steps.begin();
    ahead.Add(one.start + reached, one.stop);
  }
  return ahead;
}

void NoteToldTimes(CatalogDraft& draft, const Rights& rights, const pb::Change& change) {
  if (draft.state().level < Level::kRelease08) return;
  for (const pb::StepTimes& told : change.times()) {
    const auto array = draft.now().Find(ArrayId{told.array()});
    if (array && rights.MayWrite(array->spec.name)) AddToldTimes(draft, *array, told);
  }
}

void NoteWrittenTimes(LogState& state, const pb::Change& change, const CommittedWrite& write,
                      bool had_edits) {
  if (state.level < Level::kRelease08) return;
  std::set<ArrayId> told;
  for (const pb::StepTimes& one : change.times()) told.insert(ArrayId{one.array()});
  std::set<ArrayId> written;
  for (const CommittedWrite::Part& part : write.parts) {
    if (part.clears() || part.box.rank() != 1) continue;
    const auto* array = state.catalog->arrays.Get(part.array->id());
    if (array != nullptr && (told.contains((*array)->id()) ? !had_edits : !!(*array)->times))
      written.insert((*array)->id());
  }
  if (written.empty()) return;
  auto catalog = std::make_shared<Catalog>(*state.catalog);
  CatalogDraft draft(state, *catalog);
  for (const pb::StepTimes& one : change.times()) {
    if (written.contains(ArrayId{one.array()}))
      AddToldTimes(draft, *catalog->Find(ArrayId{one.array()}), one);
  }
  for (const ArrayId id : written) {
    if (told.contains(id)) continue;
    std::ignore = draft.Revise(Raw(id), [](ArrayEntry& array) {
      array.times = nullptr;
      return Status();
    });
  }
  if (!draft.edited_arrays().empty()) state.catalog = std::move(catalog);
}

}  // namespace upwell
