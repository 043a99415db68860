#include "log/datasets/step_rules.h"

#include <algorithm>

#include "base/limits.h"
#include "base/status.h"
#include "grid/attribute_text.h"
#include "grid/calendar.h"
#include "log/datasets/cover.h"
#include "log/datasets/rerun_marks.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

// Of the unwritten steps of an array that is not late. It does no harm to take others for written.
constexpr std::size_t kRunsRemembered = 16;
// All other marks decide which cells stay, so a write that would scatter them further is refused.
constexpr std::size_t kMaxRunsOfMarks = 65'536;
// A ticket that outlives so many restarts may be refused although none has touched its steps.
constexpr std::size_t kMaxWithdrawals = 4;

bool KeepsMarks(const LogState& state) { return state.level >= Level::kRelease04; }

std::int64_t StepCount(const ArrayEntry& array) {
  return array.spec.shape[array.layout->order_dim];
}

void NoteWithdrawal(StepMarks& marks, std::int64_t from, Version version) {
  auto& withdrawals = marks.withdrawals;
  withdrawals.erase(withdrawals.lower_bound(from), withdrawals.end());
  withdrawals[from] = version;
  if (withdrawals.size() <= kMaxWithdrawals) return;
  const auto second = std::next(withdrawals.begin());
  withdrawals.begin()->second = second->second;
  withdrawals.erase(second);
}

bool AreSameUnits(const std::string& one, const std::string& other, const std::string& calendar) {
  if (one == other) return true;
  const auto known = Calendar::Named(calendar);
  if (!known.ok()) return false;
  const auto first = known->ParseUnits(one), second = known->ParseUnits(other);
  return first.ok() && second.ok() && first->origin == second->origin &&
         first->length == second->length;
}

// The steps are withdrawn no longer. Withdrawn ones before them stay so.
void Reinstate(const LogState& state, ArrayEntry& array, std::int64_t start, std::int64_t stop) {
  StepMarks& marks = array.steps;
  if (start >= stop || state.level < Level::kRelease03) return;
  const bool reaches_last_run = array.withdrawn_from && *array.withdrawn_from < stop;
  if (!reaches_last_run && !marks.passed_over.Touches({start, stop})) return;
  if (reaches_last_run) {
    if (KeepsMarks(state)) marks.passed_over.Add(*array.withdrawn_from, start);
    array.withdrawn_from = stop < StepCount(array) ? std::optional(stop) : std::nullopt;
  }
  marks.passed_over.Remove(start, stop);
  marks.rewritten.Remove(start, stop);
  Remark(array, array.layout->order_dim,
         [&](RerunMarks& rerun) { rerun.superseded.Remove(start, stop); });
  marks.redated.Remove(start, stop);
  NoteRestart(state, array);
}

// The withdrawn steps that nothing has been written to since.
RangeSet StaleSteps(const ArrayEntry& array) {
  RangeSet stale = WithdrawnSteps(array);
  for (const auto& [start, stop] : array.steps.rewritten.runs()) stale.Remove(start, stop);
  return stale;
}

// The last run stays, since a drop spares the unwritten steps at the end.
void ForgetShortRuns(StepMarks& marks) {
  if (marks.late || marks.unwritten.runs().size() <= kRunsRemembered) return;
  const auto [start, stop] = *marks.unwritten.runs().rbegin();
  marks.unwritten.KeepLongestRuns(kRunsRemembered);
  marks.unwritten.Add(start, stop);
}

Result<StepMarks> MarksAfter(const ArrayEntry& array, const std::vector<Range>& writes) {
  StepMarks marks = array.steps;
  RangeSet stale = StaleSteps(array);
  const std::size_t most_unwritten = marks.late ? kMaxRunsOfMarks : 4 * kRunsRemembered;
  for (const Range& steps : writes) {
    const bool exact = marks.unwritten.RemoveWithin(steps, most_unwritten);
    if (!stale.RemoveWithin(steps, kMaxRunsOfMarks) || (!exact && marks.late)) {
      return Error(Code::kLimitExceeded,
                   "the steps of '{}' that wait to be written may lie in {} separate runs; write "
                   "neighbouring steps together",
                   array.spec.name, kMaxRunsOfMarks);
    }
    if (!exact) marks.unwritten.Remove(steps.start, steps.stop);
    ForgetShortRuns(marks);
  }
  marks.rewritten = WithdrawnSteps(array);
  for (const auto& [start, stop] : stale.runs()) marks.rewritten.Remove(start, stop);
  // A late variable shows what it has written again, though it has not published that.
  if (marks.late)
    marks.rewritten = marks.rewritten - marks.RerunAlong(array.layout->order_dim).mixed;
  return marks;
}

// Most writes tell nothing new, and must not cost a copy of the entry.
bool IsNews(const ArrayEntry& array, const Range& steps) {
  const StepMarks& marks = array.steps;
  const Range all{steps.start, steps.stop};
  const bool withdrawn =
      array.withdrawn_from.value_or(kMaxExtent) < all.stop || marks.passed_over.Touches(all);
  return marks.unwritten.Touches(all) ||
         (withdrawn && !marks.rewritten.Covers(all.start, all.stop));
}

// The groups whose late arrays are to grow as this one has, unless its run has been `seen`.
std::vector<std::string> GroupsThatFollow(const LogState& state, const Catalog& catalog,
                                          const ArrayEntry& grown,
                                          std::set<std::pair<std::string, std::string>>& seen) {
  const std::string group = ParentOf(grown.spec.name);
  const std::string& dim = grown.spec.order;
  if (!IsVariableOfGroup(grown)) return {};
  if (state.level < Level::kRelease05) {
    if (!catalog.DisagreesWithGroup(grown.spec) || !seen.emplace(group, dim).second) return {};
    return {group};
  }
  const CatalogTree tree(catalog);
  const std::string holder = tree.RunOf(group, dim);
  if (!seen.emplace(holder, dim).second) return {};
  return tree.GroupsOfRun(holder, dim);
}

template <typename Change>
void Restate(LogState& state, const ArrayEntry& old, Change change) {
  auto array = std::make_shared<ArrayEntry>(old);
  change(*array);
  Catalog catalog = *state.catalog;
  if (state.level >= Level::kRelease05) catalog.Preserve(array->spec.name, state.version);
  catalog.Put(std::move(array));
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

void PublishWritten(const LogState& state, ArrayEntry& array, const pb::Edit::Steps& steps) {
  RangeSet written;
  written.Add(steps.start(), steps.stop());
  for (const RangeSet& others :
       {array.steps.unwritten, array.steps.unlabelled, array.dropped, StaleSteps(array),
        array.steps.RerunAlong(array.layout->order_dim).mixed}) {
    for (const auto& [start, stop] : others.runs()) written.Remove(start, stop);
  }
  for (const auto& [start, stop] : written.runs()) PublishSteps(state, array, start, stop);
}

}  // namespace

RangeSet WithdrawnSteps(const ArrayEntry& array) {
  RangeSet withdrawn = array.steps.passed_over;
  if (array.withdrawn_from) withdrawn.Add(*array.withdrawn_from, StepCount(array));
  return withdrawn;
}

std::map<std::string, RangeSet> OutdatedSteps(const ArrayEntry& array) {
  std::map<std::string, RangeSet> outdated;
  if (!array.steps.late) return outdated;
  for (const auto& [axis, marks] : array.steps.reruns)
    outdated[array.spec.dims[axis]] = marks.mixed;
  outdated[array.spec.order] = StaleSteps(array);
  std::erase_if(outdated, [](const auto& own) { return own.second.empty(); });
  return outdated;
}

Status AdmitsWrite(const ArrayEntry& array, const Box& box) {
  Status admitted = array.Admits(box);
  if (admitted.code() != Code::kDropped) return admitted;
  RangeSet gone = array.dropped;
  for (const Range& run : WithdrawnSteps(array).Ranges()) gone.Remove(run.start, run.stop);
  return gone.Touches(box[array.layout->order_dim]) ? admitted : Status();
}

void NoteRestart(const LogState& state, ArrayEntry& array) {
  array.shape_version = state.version;
  if (KeepsMarks(state)) ++array.steps.restarts;
}

void NoteGrowth(const LogState& state, ArrayEntry& array, std::int64_t old_length) {
  if (!KeepsMarks(state) || array.source) return;
  array.steps.unwritten.Add(old_length, StepCount(array));
}

void PublishSteps(const LogState& state, ArrayEntry& array, std::int64_t start, std::int64_t stop) {
  Reinstate(state, array, start, stop);
  array.published.Add(start, stop);
  Remark(array, array.layout->order_dim,
         [&](RerunMarks& marks) { NotePublished({start, stop}, marks); });
  array.steps.unwritten.Remove(start, stop);
  ForgetShortRuns(array.steps);
}

void WithdrawSteps(const LogState& state, ArrayEntry& array, std::int64_t from) {
  if (KeepsMarks(state)) NoteWithdrawal(array.steps, from, state.version);
  array.published.Remove(from, kMaxExtent);
  array.steps.rewritten.Remove(from, kMaxExtent);
  if (state.level < Level::kRelease03 || from >= array.withdrawn_from.value_or(StepCount(array)))
    return;
  array.steps.passed_over.Remove(from, kMaxExtent);
  array.withdrawn_from = from;
  NoteRestart(state, array);
}

void NoteEmptied(ArrayEntry& array, const RangeSet& steps) {
  StepMarks& marks = array.steps;
  RangeSet blank = steps;
  for (const auto& [start, stop] : array.published.runs()) blank.Remove(start, stop);
  for (const auto& [start, stop] : blank.runs()) marks.unwritten.Add(start, stop);
  marks.rewritten = marks.rewritten - steps;
  ForgetShortRuns(marks);
}

// New units begin another run if all steps are withdrawn. Otherwise they correct the old ones.
void NoteNewEpoch(const LogState& state, const ArrayEntry& before, ArrayEntry& array) {
  if (state.level < Level::kRelease07) return;
  const std::string old_units = TextOf(before.attributes.Unpack(), "units");
  const Attributes now = array.attributes.Unpack();
  if (old_units.empty() || AreSameUnits(old_units, TextOf(now, "units"), TextOf(now, "calendar")))
    return;
  if (StepCount(array) > 0 && WithdrawnSteps(array).Covers(0, StepCount(array)))
    array.steps.redated.Add(0, StepCount(array));
}

Status TakeSteps(const LogState& state, ArrayEntry& array, const pb::Edit::Take& take) {
  const Range steps{take.start(), take.stop()};
  if (steps.start < 0 || steps.start > steps.stop || steps.stop > StepCount(array)) {
    return Error(Code::kOutOfRange, "array '{}' has no steps {}:{}", array.spec.name, steps.start,
                 steps.stop);
  }
  // Another part of the same commit may have published them, and that is no harm.
  const auto before = state.catalog->Find(array.id());
  if (before && before->published.Touches(steps) && array.published.Touches(steps)) {
    return Error(Code::kInvalidArgument,
                 "'{}' has published the step since this append was planned, so nothing was "
                 "appended; to write a step again, unpublish it first",
                 array.spec.name);
  }
  Reinstate(state, array, steps.start, steps.stop);
  array.steps.unlabelled.Remove(steps.start, steps.stop);
  // Its readers must look at the labels again, though it may have withdrawn nothing itself.
  if (take.relabels() && IsVariableOfGroup(array)) NoteRestart(state, array);
  if (take.emptied()) array.steps.unwritten.Add(steps.start, steps.stop);
  ForgetShortRuns(array.steps);
  return {};
}

DatasetSpec DatasetIn(const Catalog& catalog, const std::string& group) {
  DatasetSpec dataset{.groups = {{group, *catalog.groups.at(group)}}};
  catalog.ForEachBelow(group, nullptr, 1, [&dataset](const NamedEntry& entry) {
    if (entry.array)
      dataset.arrays.emplace_back(entry.array->spec).attributes = entry.array->attributes.Unpack();
    return true;
  });
  return dataset;
}

bool AreAllLabels(const Catalog& catalog,
                  const std::vector<std::shared_ptr<const ArrayEntry>>& arrays) {
  std::map<std::pair<std::string, std::string>, std::set<std::string>> labels;
  return std::ranges::all_of(arrays, [&](const auto& array) {
    const ArraySpec& spec = array->spec;
    const auto [own, is_new] = labels.try_emplace({ParentOf(spec.name), spec.order});
    if (is_new) {
      const DatasetSpec dataset = DatasetIn(catalog, ParentOf(spec.name));
      own->second = StepLabels(dataset, spec.order);
      for (const auto& [label, labelled] : LabelledArrays(dataset)) own->second.insert(label);
    }
    return own->second.contains(spec.name);
  });
}

bool OnlyLabelsRun(const Catalog& catalog, const std::string& group, const std::string& dim) {
  std::vector<std::shared_ptr<const ArrayEntry>> running;
  catalog.ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
    if (entry.array && entry.array->spec.order == dim && IsVariableOfGroup(*entry.array) &&
        (entry.array->withdrawn_from || !entry.array->published.runs().empty())) {
      running.push_back(entry.array);
    }
    return true;
  });
  return AreAllLabels(catalog, running);
}

RangeSet PublishedByAll(const std::vector<std::shared_ptr<const ArrayEntry>>& arrays) {
  RangeSet common;
  common.Add(0, kMaxExtent);
  for (const auto& array : arrays) common.Intersect(array->published);
  return common;
}

Status OutdateRestarts(CatalogDraft& draft, const ArrayEntry& newcomer) {
  if (!KeepsMarks(draft.state()) || draft.state().level >= Level::kRelease08 ||
      !newcomer.steps.late)
    return {};
  std::vector<ArrayId> found;  // One of each group around it that has withdrawn some of its steps.
  for (std::string group = ParentOf(newcomer.spec.name); !group.empty(); group = ParentOf(group)) {
    draft.now().ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
      // An append has no condition on an array that it did not see.
      if (!entry.array || entry.array->original != ArrayId{} ||
          (draft.state().level >= Level::kRelease05 && draft.IsNewcomer(*entry.array)) ||
          std::ranges::count(newcomer.spec.dims, entry.array->spec.order) == 0 ||
          WithdrawnSteps(*entry.array).runs().empty()) {
        return true;
      }
      found.push_back(entry.array->id());
      return false;
    });
  }
  for (const ArrayId id : found) {
    UPWELL_TRY(draft.Revise(Raw(id), [&draft](ArrayEntry& array) {
      array.shape_version = draft.state().version;
      return Status();
    }));
  }
  return {};
}

std::int64_t UntouchedSteps(const RangeSet& unwritten, const RangeSet& rewritten,
                            const Range& steps) {
  return unwritten.CountIn(steps.start, steps.stop) - rewritten.CountIn(steps.start, steps.stop);
}

std::vector<pb::Edit::Resize> GrowthOfLateArrays(const LogState& state, const Catalog& catalog,
                                                 const std::set<ArrayId>& edited) {
  std::vector<pb::Edit::Resize> growth;
  std::set<std::pair<std::string, std::string>> seen;
  for (const ArrayId id : edited) {
    const auto array = catalog.Find(id);
    const auto before = state.catalog->Find(id);
    if (!KeepsMarks(state) || !array || !before || array->steps.late ||
        StepCount(*array) == StepCount(*before)) {
      continue;
    }
    for (const std::string& group : GroupsThatFollow(state, catalog, *array, seen)) {
      catalog.ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
        if (!entry.array || !entry.array->steps.late) return true;
        const ArraySpec& spec = entry.array->spec;
        const auto axis = std::ranges::find(spec.dims, array->spec.order) - spec.dims.begin();
        if (axis == std::ssize(spec.dims) || spec.shape[axis] != StepCount(*before)) return true;
        pb::Edit::Resize& resize = growth.emplace_back();
        resize.set_array(Raw(entry.array->id()));
        resize.mutable_shape()->Resize(entry.array->layout->rank, -1);
        resize.set_shape(static_cast<int>(axis), StepCount(*array));
        return true;
      });
    }
  }
  return growth;
}

Result<NewMarks> MarkWrittenSteps(const Catalog& catalog, Level level, const pb::Change& change,
                                  const CommittedWrite& write) {
  NewMarks marks;
  if (level < Level::kRelease04 || change.only_empties()) return marks;
  std::map<ArrayId, std::vector<Range>> news;
  for (const CommittedWrite::Part& part : write.parts) {
    const auto array = catalog.Find(part.array->id());
    const Range& steps = part.box[part.array->layout->order_dim];
    if (!array || part.clears() || part.box.cell_count() == 0 || !IsNews(*array, steps)) continue;
    std::vector<Range>& writes = news[array->id()];
    if (writes.empty() || writes.back() != steps) writes.push_back(steps);
  }
  for (const auto& [id, writes] : news) {
    UPWELL_LET(after, MarksAfter(*catalog.Find(id), writes));
    marks.emplace(id, std::move(after));
  }
  return marks;
}

void NoteWrittenSteps(LogState& state, const pb::Change& change, const NewMarks& marks) {
  if (!KeepsMarks(state) || change.only_empties()) return;
  for (const auto& [id, after] : marks)
    Restate(state, *state.catalog->Find(id), [&](ArrayEntry& entry) { entry.steps = after; });
  for (const pb::Edit& edit : change.edits()) {
    if (!edit.publish().if_written()) continue;
    const auto array = state.catalog->Find(ArrayId{edit.publish().array()});
    if (!array) continue;
    Restate(state, *array,
            [&](ArrayEntry& entry) { PublishWritten(state, entry, edit.publish()); });
  }
}

}  // namespace upwell
