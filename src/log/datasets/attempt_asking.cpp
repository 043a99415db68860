#include "log/datasets/attempt_asking.h"

#include <algorithm>
#include <set>

#include "base/limits.h"
#include "log/datasets/attempts.h"
#include "log/datasets/cover.h"
#include "log/datasets/footprints.h"
#include "log/datasets/rerun_marks.h"
#include "log/datasets/step_rules.h"
#include "log/state/catalog_rules.h"
#include "log/state/references.h"

namespace upwell {
namespace {

using Role = RunRoles::Role;

bool IsRestarting(const Series& series) {
  const RerunMarks& marks = series.array->steps.RerunAlong(series.axis);
  return marks.from || !marks.asked.value_or(marks.superseded).empty();
}

RangeSet HiddenSteps(const ArrayEntry& late) { return WithdrawnSteps(late) - late.steps.rewritten; }

// The model's other variables that it goes by. Requires a run that is open.
std::vector<AttemptSheet*> LeadersOf(const AttemptSheet& sheet, AttemptBook::Run& run) {
  std::vector<AttemptSheet*> leaders = run.sheets;
  std::erase_if(leaders, [&](const AttemptSheet* other) {
    return other == &sheet || other->role != Role::kLeader ||
           !run.roles.IsBesideOrAbove(sheet.id(), other->id());
  });
  return leaders;
}

// What it had published is of the old run wherever they have begun the new one.
void JoinRestart(const std::vector<AttemptSheet*>& leaders, AttemptSheet& sheet) {
  RangeSet asked, withdrawn;
  for (AttemptSheet* leader : leaders) {
    asked = asked | leader->asked();
    if (leader->is_ordered() && leader->marks.from)
      withdrawn =
          withdrawn | (WithdrawnSteps(*leader->array) & leader->StepsFrom(*leader->marks.from));
    if (!sheet.marks.from) sheet.marks.from = leader->marks.from;
  }
  sheet.asked() = sheet.asked() | asked;
  if (sheet.is_ordered()) withdrawn.Intersect(sheet.array->published);
  if (sheet.is_ordered() || sheet.role == Role::kLeader) sheet.Outdate(withdrawn - asked);
}

class Asker {
 public:
  Asker(const LogState& state, const Catalog& after, const pb::Change& change, AttemptBook& book)
      : before_(*state.catalog),
        after_(after),
        version_(state.version),
        change_(change),
        book_(book) {}

  void Run() {
    for (const pb::Edit& edit : change_.edits()) {
      if (edit.take().relabels()) relabelled_.insert(ArrayId{edit.take().array()});
    }
    for (const pb::Edit& edit : change_.edits()) {
      if (edit.has_unpublish()) Collect(AlongItsRun(before_, change_, edit.unpublish()));
    }
    for (const Call& call : calls_) Apply(call);
    const auto moves = [](const pb::Edit& edit) {
      return edit.has_create_array() || edit.has_rename();
    };
    if (std::ranges::any_of(change_.edits(), moves)) {
      after_.arrays.ForEachNotIn(before_.arrays,
                                 [this](ArrayId /*id*/, const auto& array) { AddIfNew(array); });
    }
    for (AttemptBook::Run* run : restarted_) AlignFollowers(*run);
  }

 private:
  struct Call {
    pb::Edit::Steps edit;
    AttemptSheet* sheet;
    AttemptBook::Run* run;
    std::int64_t first;
  };

  void Collect(pb::Edit::Steps edit) {
    const auto array = after_.Find(ArrayId{edit.array()});
    // An append withdraws what has been published ahead under other labels, and restarts nothing.
    if (!array || (!edit.supersedes() && relabelled_.contains(array->id()))) return;
    const Series series{array, MarkedAxis(*array, edit)};
    AttemptBook::Run& run = book_.OpenRunOf(series);
    AttemptSheet& sheet = book_.SheetOf(series);
    const std::int64_t first = edit.rerun().has_axis() ? edit.marked_from() : edit.start();
    if (sheet.role != Role::kFollower) with_model_.insert(&run);
    if (sheet.role == Role::kLeader && IsInDoubt(sheet, first)) doubted_.insert(&run);
    calls_.push_back({std::move(edit), &sheet, &run, std::min(first, kMaxExtent)});
  }

  // Whether it was written between two calls of `unpublish`, and not all of it since.
  static bool IsInDoubt(AttemptSheet& sheet, std::int64_t step) {
    const RerunMarks& marks = sheet.marks;
    return marks.from && step < kMaxExtent &&
           ((sheet.asked() | marks.mixed) - marks.superseded - sheet.blank).Covers(step, step + 1);
  }

  void Apply(const Call& call) {
    AttemptSheet& sheet = *call.sheet;
    const pb::RerunMarks& given = call.edit.rerun();
    const RangeSet steps = sheet.StepsFrom(call.first);
    if (sheet.is_ordered()) {
      if (sheet.old && !given.has_axis())
        sheet.freed = sheet.freed | (steps & sheet.array->dropped);
      sheet.vouched = sheet.vouched - steps;
      if (sheet.role == Role::kLeader && call.edit.supersedes() && !steps.empty())
        sheet.turns.push_back({sheet.axis, steps.Ranges().front(), version_});
    } else if (!IsStaged(sheet.array->spec.name)) {
      sheet.turns.push_back({sheet.axis, {call.first, kMaxExtent}, version_});
    }
    if (sheet.role == Role::kLabel) {
      if (sheet.is_late() && sheet.old && !IsStaged(sheet.array->spec.name))
        sheet.vouched = steps - sheet.blank - HiddenSteps(*sheet.old);
      return;
    }
    if (given.has_asked()) return Copy(given, steps, sheet);
    restarted_.insert(call.run);
    if (sheet.role == Role::kFollower && sheet.is_ordered() && sheet.old) {
      // What has been hidden since an older client's restart must not come back with the run's
      // steps.
      const RangeSet hidden = HiddenSteps(*sheet.old) - sheet.vouched;
      const RangeSet awaited = sheet.asked() - call.run->roles.PublishedAround(sheet.id(), before_);
      if (with_model_.contains(call.run)) sheet.Outdate((steps & hidden) - awaited);
    }
    if (call.edit.supersedes()) {
      RestartFootprint(call.first, steps, call.edit.caller(), sheet);
      Restart(call.first, steps, sheet);
    } else if (!given.superseded().empty() || !given.mixed().empty()) {
      Copy(given, steps, sheet);
    } else {
      Keep(call, steps);
    }
  }

  // If nothing has been published since the last one, it may be a slow rank's call or a second
  // crash. So what was written in between is not superseded.
  static void Restart(std::int64_t first, const RangeSet& steps, AttemptSheet& sheet) {
    RerunMarks& marks = sheet.marks;
    const RangeSet since_last(marks.from.value_or(kMaxExtent), kMaxExtent);
    const RangeSet written = (steps & since_last) - marks.superseded - sheet.blank;
    marks.superseded = marks.superseded | (steps - written);
    marks.tallies.erase(marks.tallies.lower_bound(first), marks.tallies.end());
    marks.from = std::min(first, marks.from.value_or(first));
    sheet.asked() = sheet.asked() | steps;
    sheet.vouched = sheet.vouched | written;
  }

  void Keep(const Call& call, RangeSet steps) {
    AttemptSheet& sheet = *call.sheet;
    RerunMarks& marks = sheet.marks;
    // Only a late variable's own call brings back what an earlier rerun has outdated.
    const bool follows = sheet.role == Role::kFollower && with_model_.contains(call.run);
    if (follows) steps = steps - marks.mixed;
    if (doubted_.contains(call.run)) {  // It vouches for that step alone.
      const RangeSet later = (steps & marks.superseded) - sheet.blank;
      marks.superseded = marks.superseded - later;
      sheet.Outdate(later);
      steps.Intersect({call.first, call.first + 1});
    } else if (marks.from >= call.first) {
      marks.from.reset();
    }
    sheet.Accept(steps);
    sheet.asked() = sheet.asked() - steps;
    if (follows && !call.edit.keeps_cells()) return;  // It may be an older client's restart.
    if (IsStaged(sheet.array->spec.name)) return;     // A copy is being given its steps.
    const RangeSet& published = call.run->roles.PublishedAround(sheet.id(), after_);
    sheet.vouched = sheet.vouched | (steps - sheet.blank - published);
  }

  static void Copy(const pb::RerunMarks& given, const RangeSet& steps, AttemptSheet& sheet) {
    RerunMarks& marks = sheet.marks;
    const RangeSet superseded = MarkedRuns(given.superseded(), steps);
    const RangeSet mixed = MarkedRuns(given.mixed(), steps);
    sheet.Accept(steps);
    marks.superseded = marks.superseded | superseded;
    marks.mixed = marks.mixed | mixed;
    sheet.asked() =
        (sheet.asked() - steps) | (given.has_asked() ? MarkedRuns(given.asked().bounds(), steps)
                                                     : (superseded | mixed) - (superseded & mixed));
    if (given.has_from()) marks.from = std::clamp<std::int64_t>(given.from(), 0, kMaxExtent);
  }

  // What a late variable withdraws by itself is outdated at once, as no write of the model will
  // come.
  void AlignFollowers(AttemptBook::Run& run) const {
    StepsOfModel asked(run.sheets, run.roles, [](const AttemptSheet& one) { return one.asked(); });
    for (AttemptSheet* sheet : run.sheets) {
      if (sheet->role != Role::kFollower) continue;
      const RangeSet own = sheet->asked() | sheet->marks.superseded;
      const RangeSet awaited = with_model_.contains(&run)
                                   ? own - run.roles.PublishedAround(sheet->id(), after_)
                                   : own & asked.Around(*sheet);
      sheet->Outdate(sheet->asked() - awaited);
      sheet->asked() = awaited;
    }
  }

  static std::uint64_t HolderOf(const Catalog& catalog, const Series& series) {
    const auto* holder = catalog.groups.Get(RunRoles::KeyOf(catalog, series).first);
    return holder != nullptr ? GroupIdIn(**holder) : 0;
  }

  void AddIfNew(const std::shared_ptr<const ArrayEntry>& array) {
    const ArraySpec& spec = array->spec;
    const auto old = before_.Find(array->id());
    if ((old && old->spec.name == spec.name) || array->original != ArrayId{}) return;
    for (int axis = 0; axis < array->layout->rank; ++axis) {
      const Series series{array, axis};
      const bool has_marks = old && old->steps.reruns.contains(axis);
      const bool joins = IsVariableOfGroup(*array) && MayBeRestarting(series);
      if ((!has_marks && !joins) ||
          (old && HolderOf(before_, {old, axis}) == HolderOf(after_, series)))
        continue;
      if (has_marks && !IsStaged(old->spec.name)) Leave(book_.SheetOf(series));
      if (joins) Join(series);
    }
  }

  // Those of its marks end that only its run could have ended.
  static void Leave(AttemptSheet& sheet) {
    if (!sheet.is_ordered()) sheet.Forget();
    sheet.marks.mixed = sheet.marks.mixed - sheet.marks.superseded;
  }

  std::shared_ptr<const ArrayEntry> ReplacedBy(const ArrayEntry& array) const {
    const ArrayId* id = before_.names.Get(array.spec.name);
    return id != nullptr ? before_.Find(*id) : nullptr;
  }

  // Quick, for groups that are given thousands of arrays one by one.
  bool MayBeRestarting(const Series& series) const {
    const auto old = before_.Find(series.array->id());
    if (series.array->steps.late || (old && IsStaged(old->spec.name))) return true;
    const auto replaced = ReplacedBy(*series.array);
    if (replaced && !replaced->steps.reruns.empty()) return true;
    const auto [holder, dim] = RunRoles::KeyOf(after_, series);
    const ArrayId* coordinate = after_.names.Get(holder + "/" + dim);
    return coordinate != nullptr && !after_.Find(*coordinate)->steps.withdrawals.empty();
  }

  void Join(const Series& series) {
    AttemptBook::Run& run = book_.RunOf(series);
    const auto replaced = ReplacedBy(*series.array);
    const auto& dims = replaced ? replaced->spec.dims : std::vector<std::string>();
    const auto dim = std::ranges::find(dims, series.array->spec.dims[series.axis]);
    const Series former{replaced, static_cast<int>(dim - dims.begin())};
    const bool replaces = dim != dims.end();
    if (!(replaces && IsRestarting(former)) &&
        std::ranges::none_of(run.roles.series(), IsRestarting)) {
      return;
    }
    book_.Open(run);
    AttemptSheet& sheet = book_.SheetOf(series);
    if (sheet.role == Role::kLabel) return;
    if (replaces) {
      const RerunMarks& marks = replaced->steps.RerunAlong(former.axis);
      sheet.asked() = marks.asked.value_or(marks.superseded - marks.mixed);
      sheet.marks.from = marks.from;
      return;
    }
    JoinRestart(LeadersOf(sheet, run), sheet);
  }

  const Catalog& before_;
  const Catalog& after_;
  const Version version_;
  const pb::Change& change_;
  AttemptBook& book_;
  std::vector<Call> calls_;
  std::set<ArrayId> relabelled_;
  // The runs bear on each other in no way, so their order does not matter.
  std::set<AttemptBook::Run*> restarted_, with_model_, doubted_;
};

}  // namespace

void AskForAttempts(const LogState& state, const Catalog& after, const pb::Change& change,
                    AttemptBook& book) {
  Asker(state, after, change, book).Run();
}

void JoinRevertedArrays(const LogState& state, const Catalog& after, const std::string& name,
                        AttemptBook& book) {
  for (const auto& array : Below(after, name).arrays) {
    if (array->reverted_at != state.version || !IsVariableOfGroup(*array)) continue;
    for (int axis = 0; axis < array->layout->rank; ++axis) {
      if (IsWithin(RunRoles::KeyOf(after, {array, axis}).first, name)) continue;
      AttemptBook::Run& run = book.RunOf({array, axis});
      if (std::ranges::none_of(run.roles.series(), IsRestarting)) continue;
      book.Open(run);
      AttemptSheet& sheet = book.SheetOf({array, axis});
      std::vector<AttemptSheet*> leaders = LeadersOf(sheet, run);
      std::erase_if(leaders,
                    [&](const auto* one) { return IsWithin(one->array->spec.name, name); });
      if (sheet.role != Role::kLabel) JoinRestart(leaders, sheet);
    }
  }
}

pb::Edit::Steps AlongItsRun(const Catalog& before, const pb::Change& change,
                            pb::Edit::Steps unpublish) {
  const auto array = before.Find(ArrayId{unpublish.array()});
  if (!array || unpublish.has_rerun() || change.edits_size() != 1 || !IsVariableOfGroup(*array))
    return unpublish;
  const CatalogTree tree(before);
  const auto has_begun = [](const Series& one) {
    return one.is_ordered() && (!one.array->published.empty() || one.array->withdrawn_from);
  };
  for (int axis = 0; axis < array->layout->rank; ++axis) {
    const RunRoles::Key key = RunRoles::KeyOf(before, {array, axis});
    if (axis == array->layout->order_dim || Cover(tree).StepsDimOf(key.first) != key.second)
      continue;
    const bool keeps_over_restart =
        !unpublish.supersedes() && (array->steps.reruns.contains(axis) ||
                                    std::ranges::count(array->steps.turns, axis, &Turn::axis) > 0);
    // One that publishes along its own order has steps there too.
    if (!keeps_over_restart && (has_begun({array, array->layout->order_dim}) ||
                                std::ranges::none_of(RunRoles(before, key).series(), has_begun))) {
      continue;
    }
    unpublish.mutable_rerun()->set_axis(axis);
    unpublish.set_marked_from(unpublish.start());
    break;
  }
  return unpublish;
}

}  // namespace upwell
