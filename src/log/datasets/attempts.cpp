#include "log/datasets/attempts.h"

#include <algorithm>
#include <set>

#include "base/limits.h"
#include "base/status.h"
#include "log/datasets/attempt_asking.h"
#include "log/datasets/attempt_book.h"
#include "log/datasets/cover.h"
#include "log/datasets/footprints.h"
#include "log/datasets/late_writes.h"
#include "log/datasets/rerun_marks.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/ticket_rules.h"
#include "log/state/catalog_rules.h"
#include "log/state/edit_rights.h"

namespace upwell {
namespace {

// What may be emptied of late variables that a change does not write. Beyond it they are only
// hidden.
constexpr std::int64_t kMostChunksOfBystanders = kMaxChunksPerCommit / 4;

// Call its methods in their order.
class AttemptJudge {
 public:
  AttemptJudge(const LogState& state, const Catalog& after, const pb::Change& change,
               const Rights& rights)
      : state_(state), after_(after), change_(change), rights_(rights) {}

  void AddRestarts() { AskForAttempts(state_, after_, change_, book_); }

  // The writes of one change are all of one attempt, so none is counted before all have begun.
  Status AddWrites(const CommittedWrite& write) {
    std::vector<std::pair<const CommittedWrite::Part*, AttemptSheet*>> writes;
    std::map<Renewal::Place, std::pair<AttemptSheet*, RangeSet>> begun;
    for (const CommittedWrite::Part& part : write.parts) {
      const auto& array = after_.arrays.at(part.array->id());
      const int order = array->layout->order_dim;
      const bool meets_dropped = array->dropped.Touches(part.box[order]);
      if (!meets_dropped && change_.edits().empty() && !MeetsMarks(*array, part.box)) continue;
      if (meets_dropped &&
          (array->dropped - book_.SheetOf({array, order}).freed).Touches(part.box[order])) {
        return array->Admits(part.box);
      }
      for (int axis = 0; axis < part.box.rank() && part.box.cell_count() > 0; ++axis) {
        AttemptSheet* sheet = MarkedSheet({array, axis});
        if (sheet == nullptr) continue;
        writes.emplace_back(&part, sheet);
        const Range& steps = part.box[axis];
        if (!sheet->asked().Touches(steps) && !sheet->marks.superseded.Touches(steps) &&
            !sheet->freed.Touches(steps)) {
          continue;
        }
        AttemptBook::Run& run = book_.OpenRunOf(*sheet);
        if (part.clears()) continue;
        if (sheet->role == Role::kFollower) BeginLateWrite(steps, run, *sheet);
        if (sheet->role != Role::kLeader) continue;
        auto& own = begun.try_emplace({array->id(), axis}, sheet, RangeSet()).first->second;
        if (!AddAmong(steps, StepsToBegin(*sheet), own.second)) return TooScattered(*array);
      }
    }
    for (const auto& [place, own] : begun) Begin(*own.first, own.second);
    for (const auto& [part, sheet] : writes) UPWELL_TRY(Count(*part, *sheet));
    for (const auto& [place, sheet] : taken_from_)
      EmptyIfCheap(*sheet, sheet->taken & sheet->marks.superseded & sheet->marks.mixed);
    return FollowReads(before_, write, book_);
  }

  // An append names no late variable that it does not write, so that none can fail it.
  void AddTakes() {
    std::set<ArrayId> named;
    for (const pb::Edit& edit : change_.edits()) {
      if (edit.has_take()) named.insert(ArrayId{edit.take().array()});
    }
    std::set<std::tuple<const AttemptBook::Run*, std::string, std::int64_t, std::int64_t, bool>>
        seen;
    for (const pb::Edit& edit : change_.edits()) {
      const pb::Edit::Take& take = edit.take();
      const auto array = take.start() < take.stop() ? after_.Find(ArrayId{take.array()}) : nullptr;
      if (!array || (!take.relabels() && array->steps.withdrawals.empty())) continue;
      const Series series{array, array->layout->order_dim};
      MarkedSheet(series);  // A step that is taken keeps its marks.
      const Range steps{take.start(), take.stop()};
      AttemptBook::Run& run = book_.RunOf(series);
      const std::string who = array->steps.late ? array->spec.name : ParentOf(array->spec.name);
      if (!seen.emplace(&run, who, steps.start, steps.stop, take.relabels()).second ||
          (!take.relabels() && !IsRestartingAt(run, steps))) {
        continue;
      }
      book_.Open(run);
      if (run.roles.RoleOf(array->id()) == Role::kFollower) continue;
      for (AttemptSheet* other : run.sheets) {
        if (take.relabels()) NoteRelabelling(steps, *other);
        if (other->is_late() && !named.contains(other->id()) &&
            (take.relabels() || run.roles.IsBesideOrAbove(other->id(), array->id()))) {
          TakeFromFollower(take, *other);
        }
      }
    }
  }

  Status AddPublications() {
    std::vector<std::pair<Series, RangeSet>> published;
    for (const pb::Edit& edit : change_.edits()) {
      const pb::Edit::Steps& publish = edit.publish();
      const auto array = edit.has_publish() ? after_.Find(ArrayId{publish.array()}) : nullptr;
      if (!array) continue;
      if (publish.if_written()) {  // Its run has gone on, which ends a late variable's own restart.
        AttemptSheet* sheet = MarkedSheet({array, array->layout->order_dim});
        if (sheet != nullptr && array->steps.late)
          sheet->EndRestartAt({publish.start(), publish.stop()});
        continue;
      }
      const RangeSet steps = RangeSet(publish.start(), publish.stop()) & array->published;
      if (!steps.empty() && (!array->steps.withdrawals.empty() || !WithdrawnBefore(*array).empty()))
        published.emplace_back(Series{array, array->layout->order_dim}, steps);
    }
    UPWELL_TRY(CheckRunsAgree(published));
    std::map<RunRoles::Key, std::pair<AttemptBook::Run*, RangeSet>> by_run;
    for (const auto& [series, steps] : published) {
      AttemptBook::Run& run = book_.RunOf(series);
      if (run.sheets.empty() && !IsRestartingAt(run, {steps.runs().begin()->first, steps.stop()}))
        continue;
      book_.Open(run);
      AttemptSheet& sheet = book_.SheetOf(series);
      UPWELL_TRY(CheckIsCurrent(sheet, steps));
      sheet.Accept(steps);
      sheet.EndRestartAt(steps);
      if (sheet.role == Role::kFollower) continue;
      auto& own = by_run[RunRoles::KeyOf(after_, series)];
      own = {&run, own.second | steps};
    }
    for (const auto& [key, own] : by_run) UPWELL_TRY(ConcludeRun(*own.first, own.second));
    return {};
  }

  Renewal::Plan Finish() const { return book_.Finish(); }

 private:
  using Role = RunRoles::Role;

  // Null if the array has no marks along that axis, and the change has yet to give it any.
  AttemptSheet* MarkedSheet(const Series& series) {
    const auto old = change_.edits().empty() ? series.array : before_.Find(series.array->id());
    const bool is_marked = old && old->steps.reruns.contains(series.axis);
    return is_marked ? &book_.SheetOf(series) : book_.Find(series);
  }

  RangeSet WithdrawnBefore(const ArrayEntry& array) const {
    const auto old = before_.Find(array.id());
    return old ? WithdrawnSteps(*old) : RangeSet();
  }

  // Most steps come long after the last restart, and must not open their run.
  bool IsRestartingAt(const AttemptBook::Run& run, const Range& steps) const {
    return !run.sheets.empty() || std::ranges::any_of(run.roles.series(), [&](const Series& one) {
      const auto old = before_.Find(one.array->id());
      if (!old) return false;
      const RerunMarks& marks = old->steps.RerunAlong(one.axis);
      return Meets(marks, steps) || (marks.from && *marks.from < steps.stop) ||
             (one.is_ordered() && (old->dropped | old->steps.unlabelled).Touches(steps));
    });
  }

  bool MayEmpty(const AttemptSheet& sheet) const {
    return rights_.MayWrite(sheet.array->spec.name);
  }

  // For an array that the change need not write, and that must not fail it.
  void EmptyIfCheap(AttemptSheet& sheet, const RangeSet& steps) {
    if (steps.empty() || !MayEmpty(sheet)) return;
    const std::int64_t chunks = ChunksOfSteps(*sheet.array, sheet.axis, steps);
    if (chunks > kMostChunksOfBystanders - chunks_of_bystanders_) return;
    chunks_of_bystanders_ += chunks;
    sheet.Empty(steps);
  }

  // A step must be readable in all arrays of its run. Those that have cells there keep them.
  void Revive(AttemptSheet& sheet, const RangeSet& steps) const {
    if (!MayEmpty(sheet)) return;
    sheet.Empty((sheet.freed & steps) - sheet.emptied);
  }

  // A write to a step that the variable has published again is a correction.
  static RangeSet StepsToBegin(const AttemptSheet& sheet) {
    const bool has_published = sheet.old && sheet.is_ordered();
    const RangeSet back =
        has_published ? sheet.old->published - sheet.marks.superseded : RangeSet();
    return (sheet.asked() - back) | sheet.freed;
  }

  void Begin(const AttemptSheet& writer, const RangeSet& steps) {
    AttemptBook::Run& run = book_.RunOf(writer);
    RangeSet& known = begun_[{&run, ParentOf(writer.array->spec.name)}];
    if ((steps - known).empty()) return;
    known = known | steps;
    for (AttemptSheet* other : run.sheets) {
      Revive(*other, steps);
      const bool is_follower = other->role == Role::kFollower;
      if (is_follower && !run.roles.IsBesideOrAbove(other->id(), writer.id())) continue;
      other->Outdate(other->asked() & steps);
      // Another member's first write has yet to outdate that member's late variables.
      if (is_follower || run.roles.PaceOf(other->id()) == run.roles.PaceOf(writer.id()))
        other->asked() = other->asked() - steps;
    }
  }

  static Status Count(const CommittedWrite::Part& part, AttemptSheet& sheet) {
    const Range& steps = part.box[sheet.axis];
    SpareRerun(part, sheet);
    RangeSet renewed;
    if (!AddAmong(steps, sheet.marks.superseded | sheet.freed, renewed))
      return TooScattered(*sheet.array);
    renewed = renewed - sheet.emptied;
    if (!renewed.empty() && ChunksOfSteps(*sheet.array, sheet.axis, {0, 1}) > kMaxChunksPerCommit) {
      // No commit could empty such a step, so its writes must cover it.
      sheet.Outdate(renewed);
      sheet.marks.superseded = sheet.marks.superseded - renewed;
      renewed.Intersect(sheet.freed);
    }
    sheet.Empty(renewed);
    TallyWrite(part.array->shape, part.box, sheet.axis, sheet.marks);
    NoteTile(part, sheet);
    if (!part.clears()) {
      sheet.writes_emptied |= sheet.emptied.Touches(steps);
      sheet.written.Add(steps.start, steps.stop);
      sheet.blank.Remove(steps.start, steps.stop);
    } else if (FillsItsSteps(part, sheet.axis)) {
      sheet.blank.Add(steps.start, steps.stop);
    }
    return {};
  }

  void NoteRelabelling(const Range& steps, AttemptSheet& sheet) const {
    const Turn turn{sheet.axis, steps, state_.version};
    if (sheet.role != Role::kLabel && sheet.old && std::ranges::count(sheet.turns, turn) == 0)
      sheet.turns.push_back(turn);
  }

  void TakeFromFollower(const pb::Edit::Take& take, AttemptSheet& sheet) {
    const RangeSet steps = RangeSet(take.start(), take.stop()) & sheet.StepsFrom(0);
    RerunMarks& marks = sheet.marks;
    sheet.taken = sheet.taken | steps;
    if (take.relabels()) sheet.relabelled = sheet.relabelled | steps;
    if (sheet.role == Role::kLabel) return;
    if (take.relabels()) {
      const RangeSet old = steps - sheet.blank - sheet.emptied;
      sheet.Outdate(old);
      marks.superseded = marks.superseded | old;
    }
    Revive(sheet, steps);
    taken_from_[{sheet.id(), sheet.axis}] = &sheet;
  }

  Status CheckIsCurrent(const AttemptSheet& sheet, RangeSet steps) const {
    const RerunMarks& marks = sheet.marks;
    if (sheet.is_ordered()) steps = steps - (sheet.array->dropped - sheet.emptied);
    steps.Intersect(marks.mixed);
    // A late variable vouches for its old cells, unless new ones lie among them.
    if (sheet.role == Role::kFollower) {
      RangeSet tallied;
      for (const auto& [step, tally] : marks.tallies) tallied.Add(step, step + 1);
      steps.Intersect(tallied);
    }
    return steps.empty() ? Status() : Outdated(sheet, steps.runs().begin()->first);
  }

  // Nothing tells whether a variable that the model has left alone is its input, or its old output.
  Status Outdated(const AttemptSheet& sheet, std::int64_t step) const {
    return ToldTo(rights_, sheet.array->spec.name, WhyOutdated(sheet, step));
  }

  static Status WhyOutdated(const AttemptSheet& sheet, std::int64_t step) {
    const std::string& name = sheet.array->spec.name;
    if (sheet.marks.superseded.Covers(step, step + 1)) {
      return Error(
          Code::kInvalidArgument,
          "step {} of '{}' has not been written since the restart, so it would be published "
          "with the old run's cells; write it, or to keep them, unpublish that array with "
          "keep_cells=True",
          step, name);
    }
    return Error(
        Code::kInvalidArgument,
        "step {} of '{}' has cells from before the last unpublish, so it may mix two runs; "
        "write that whole step at once, or if its cells are of one run, unpublish it with "
        "keep_cells=True. Let only one rank call unpublish",
        step, name);
  }

  // Some of the model's variables have published those steps.
  Status ConcludeRun(AttemptBook::Run& run, const RangeSet& steps) {
    StepsOfModel readable(run.sheets, run.roles, [&](const AttemptSheet& one) {
      if (!one.old || !one.is_ordered()) return RangeSet();
      return (steps & (one.old->steps.rewritten | one.written)) -
             (one.array->dropped - one.emptied);
    });
    RangeSet awaited;
    for (const AttemptSheet* one : run.sheets) {
      if (one->role == Role::kLeader)
        awaited =
            awaited | (one->asked() - (one->is_ordered() ? one->array->published : RangeSet()));
    }
    for (AttemptSheet* sheet : run.sheets) {
      const RangeSet own = steps & run.roles.PublishedAround(sheet->id(), after_);
      const RerunMarks& marks = sheet->marks;
      if (sheet->role == Role::kLeader) UPWELL_TRY(CheckIsCurrent(*sheet, own));
      sheet->EndRestartAt(own);
      Conclude(*sheet, own);
      if (sheet->role != Role::kFollower) {
        // All that the restart covered may be back, though other variables never got that far.
        sheet->asked() = sheet->asked() - (steps - awaited);
        continue;
      }
      Revive(*sheet, own & readable.Around(*sheet));
      // Readers of 0.7.0 cannot hide a step along another axis than the order.
      if (!sheet->is_ordered()) EmptyIfCheap(*sheet, own & marks.superseded & marks.mixed);
    }
    return {};
  }

  // Members with times of their own have runs of their own. What one `unpublish` has withdrawn from
  // them, no `publish` brings back as the rerun's in one and as the old run's in another.
  Status CheckRunsAgree(const std::vector<std::pair<Series, RangeSet>>& published) {
    // The runs whose cells are newer than that, and the steps whose cells are that old.
    using Age = std::pair<Version, bool>;  // Before that `unpublish`, or even before its restart.
    std::map<Age, std::set<RunRoles::Key>> newer;
    std::vector<std::tuple<const AttemptSheet*, std::int64_t, bool>> undone;
    const auto brings_back = [this](const std::pair<Series, RangeSet>& own) {
      const AttemptSheet* sheet = MarkedSheet(own.first);
      return sheet != nullptr && !((sheet->marks.superseded | sheet->asked()) & own.second).empty();
    };
    if (std::ranges::none_of(published, brings_back)) return {};
    for (const auto& [series, steps] : published) {
      book_.OpenRunOf(series);
      AttemptSheet* sheet = &book_.SheetOf(series);
      if (!sheet->old || sheet->role != Role::kLeader) continue;
      const ArrayEntry& old = *sheet->old;
      const RangeSet own = steps - old.published - sheet->blank;
      const RangeSet left = own & sheet->marks.superseded;
      RangeSet anew;  // A step that has been added since replaces nothing.
      for (const Turn& turn : old.steps.turns) {
        if (turn.axis == series.axis) anew.Add(turn.steps.start, turn.steps.stop);
      }
      anew = (anew & own) - left - (WithdrawnSteps(old) - old.steps.rewritten - sheet->written);
      const RangeSet between = (own & sheet->asked()) - left;
      if (!left.empty()) undone.emplace_back(sheet, left.runs().begin()->first, true);
      if (!between.empty()) undone.emplace_back(sheet, between.runs().begin()->first, false);
      for (const auto& [later, is_first] : {std::pair(anew, false), {anew | between, true}}) {
        if (later.empty()) continue;
        newer[{old.steps.LastWithdrawal(later.stop()), is_first}].insert(
            RunRoles::KeyOf(after_, series));
      }
    }
    for (const auto& [sheet, step, is_first] : undone) {
      const auto& runs = newer[{sheet->old->steps.LastWithdrawal(step + 1), is_first}];
      if (runs.size() > runs.count(RunRoles::KeyOf(after_, *sheet))) return Outdated(*sheet, step);
    }
    return {};
  }

  const LogState& state_;
  const Catalog& before_ = *state_.catalog;
  const Catalog& after_;
  const pb::Change& change_;
  const Rights& rights_;
  AttemptBook book_{before_, after_};
  std::map<std::pair<const AttemptBook::Run*, std::string>, RangeSet> begun_;  // By group.
  std::map<Renewal::Place, AttemptSheet*> taken_from_;
  std::int64_t chunks_of_bystanders_ = 0;
};

// A rank cannot tell whether another gives a new time to a step that the rerun has passed.
Status CheckStepsGetTimes(const Catalog& after, const pb::Change& change,
                          const CommittedWrite& write) {
  for (const pb::Edit& edit : change.edits()) {
    const pb::Edit::Steps& steps = edit.publish();
    const auto times = steps.needs_write() ? after.Find(ArrayId{steps.array()}) : nullptr;
    const auto writes_it = [&](const CommittedWrite::Part& part) {
      return part.array->id() == times->id() && !part.clears() &&
             RangeSet(steps.start(), steps.stop()).Touches(part.box[times->layout->order_dim]);
    };
    if (!times || std::ranges::any_of(write.parts, writes_it)) continue;
    return Error(Code::kInvalidArgument,
                 "step {} of '{}' has a time that the run has passed since its restart; append it "
                 "with a later time, or publish each array by itself",
                 steps.start(), times->spec.name);
  }
  return {};
}

}  // namespace

Result<Renewal::Plan> PlanAttempts(const LogState& state, const Catalog& after,
                                   const pb::Change& change, const CommittedWrite& write) {
  if (change.only_empties() || std::ranges::any_of(change.edits(), &pb::Edit::has_history)) {
    for (const CommittedWrite::Part& part : write.parts)
      UPWELL_TRY(after.arrays.at(part.array->id())->Admits(part.box));
    AttemptBook book(after, after);
    for (const pb::Edit& edit : change.edits()) {
      if (edit.history().has_revert())
        JoinRevertedArrays(state, after, edit.history().name(), book);
    }
    return book.Finish();
  }
  UPWELL_TRY(CheckStepsGetTimes(after, change, write));
  UPWELL_TRY(CheckTicketsSpareCells(state, change, write));
  UPWELL_LET(rights, Rights::OfAuthor(state.users, change));
  AttemptJudge judge(state, after, change, rights);
  judge.AddRestarts();
  judge.AddTakes();
  UPWELL_TRY(judge.AddWrites(write));
  UPWELL_TRY(judge.AddPublications());
  return judge.Finish();
}

}  // namespace upwell
