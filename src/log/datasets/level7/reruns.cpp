#include "log/datasets/level7/reruns.h"

#include <algorithm>

#include "base/limits.h"
#include "base/status.h"
#include "log/datasets/cover.h"
#include "log/datasets/rerun_marks.h"
#include "log/datasets/step_rules.h"
#include "log/state/catalog_rules.h"
#include "log/state/edit_rights.h"

namespace upwell::level7 {
namespace {

using Place = Renewal::Place;

struct Steps {
  RerunMarks marks = {};  // As the change leaves them, had it published nothing.
  RangeSet renewed = {};
  RangeSet written = {};
  RangeSet resumed = {};      // Written for the first time since a second `unpublish`.
  RangeSet withheld = {};     // They count as not written again.
  RangeSet published = {};    // By it, or by its run if it is ordered otherwise.
  bool is_label = false;      // It keeps its cells.
  bool ends_restart = false;  // Its run has published since, even if it has not.
};

// The arrays of a run but for its index, and which of them are labels.
class RunFinder {
 public:
  using Run = std::pair<std::string, std::string>;  // Its holder and its dimension.
  struct Member {
    std::shared_ptr<const ArrayEntry> array;
    int axis = 0;

    bool is_ordered() const { return axis == array->layout->order_dim; }
  };

  explicit RunFinder(const Catalog& catalog) : catalog_(catalog) {}

  bool IsLabel(const ArrayEntry& array, int axis) {
    const std::string group = ParentOf(array.spec.name);
    if (group.empty()) return false;
    const auto [labels, is_new] = labels_.try_emplace({group, array.spec.dims[axis]});
    if (is_new) {
      const DatasetSpec dataset = DatasetIn(catalog_, group);
      labels->second = AllLabels(dataset);
      labels->second.merge(StepLabels(dataset, array.spec.dims[axis]));
    }
    return labels->second.contains(array.spec.name);
  }

  // Requires a variable of a group.
  const Run& RunOf(const ArrayEntry& array, int axis) {
    const auto [run, is_new] =
        runs_.try_emplace({ParentOf(array.spec.name), array.spec.dims[axis]});
    const auto& [group, dim] = run->first;
    if (is_new) run->second = {tree_.RunOf(group, dim), dim};
    return run->second;
  }

  std::vector<Member> MembersOf(const Run& run) const {
    std::vector<Member> members;
    for (const std::string& group : tree_.GroupsOfRun(run.first, run.second)) {
      catalog_.ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
        if (!entry.array || !IsVariableOfGroup(*entry.array)) return true;
        const auto& dims = entry.array->spec.dims;
        if (const auto dim = std::ranges::find(dims, run.second); dim != dims.end())
          members.push_back({entry.array, static_cast<int>(dim - dims.begin())});
        return true;
      });
    }
    return members;
  }

  // What the run's variables that are not late have all published in `catalog`.
  RangeSet PublishedIn(const Catalog& catalog, const Run& run) {
    std::optional<RangeSet> common;
    for (const Member& member : MembersOf(run)) {
      const auto array = catalog.Find(member.array->id());
      if (array && member.is_ordered() && !array->steps.late &&
          !IsLabel(*member.array, member.axis))
        common = common.value_or(array->published) & array->published;
    }
    return common.value_or(RangeSet());
  }

 private:
  const Catalog& catalog_;
  const CatalogTree tree_{catalog_};
  std::map<std::pair<std::string, std::string>, std::set<std::string>> labels_;
  std::map<std::pair<std::string, std::string>, Run> runs_;
};

// The steps that keep cells from between two calls of `unpublish`, and have had no write since.
RangeSet UntalliedSteps(const RerunMarks& marks) {
  RangeSet steps = marks.mixed - marks.superseded;
  for (const auto& [step, tally] : marks.tallies) steps.Remove(step, step + 1);
  return steps;
}

// Nothing tells whether a variable that the model has left alone is its input, or its old output.
Status CheckNotMixed(const ArrayEntry& array, int axis, const RerunMarks& marks,
                     const RangeSet& published) {
  const bool is_ordered = axis == array.layout->order_dim;
  const RangeSet mixed = marks.mixed & (is_ordered ? published - array.dropped : published);
  if (mixed.empty()) return {};
  const std::int64_t step = mixed.runs().begin()->first;
  const char* const keeper = is_ordered ? "that array" : "its group";
  if (marks.superseded.Covers(step, step + 1)) {
    return Error(Code::kInvalidArgument,
                 "step {} of '{}' has not been written since the restart, so it would be published "
                 "with the old run's cells; write it, or to keep them, unpublish {} with "
                 "keep_cells=True",
                 step, array.spec.name, keeper);
  }
  return Error(Code::kInvalidArgument,
               "step {} of '{}' was written between two calls of unpublish, and not all of it "
               "since, so it may mix two runs; write that whole step at once, or if its cells are "
               "of one run, unpublish {} with keep_cells=True. Let only one rank call unpublish",
               step, array.spec.name, keeper);
}

// Call its methods in their order.
class Planner {
 public:
  Planner(const Catalog& before, const Catalog& after, const pb::Change& change,
          const Rights& rights)
      : before_(before), after_(after), change_(change), rights_(rights) {
    for (const pb::Edit& edit : change.edits()) {
      if (edit.has_history()) renews_ = false;  // A revert brings back cells with their marks.
      if (!edit.has_unpublish()) continue;
      const ArrayId id{edit.unpublish().array()};
      withdrawals_[id].push_back(&edit.unpublish());
      const auto old = before.Find(id);
      const auto now = old ? after.Find(id) : nullptr;
      if (!now || !IsVariableOfGroup(*now) || old->steps.late) continue;
      const int order = old->layout->order_dim;
      if (const auto from = old->steps.RerunAlong(order).from)
        restarts_.try_emplace(runs().RunOf(*now, order), *from);
    }
  }

  // An array that was made between two calls of `unpublish` meets the second as its run does.
  void AddNewcomers() {
    if (restarts_.empty() || !renews_) return;
    for (const auto& [id, edits] : withdrawals_) {
      const auto old = before_.Find(id), now = after_.Find(id);
      if (!old || !now || !edits.back()->supersedes()) continue;
      const int axis = MarkedAxis(*old, *edits.back());
      if (MissedRestart(*old, axis)) StepsOf(*now, axis);
    }
  }

  Status AddWrite(const CommittedWrite::Part& part) {
    const ArrayEntry& array = *after_.arrays.at(part.array->id());
    const int order = array.layout->order_dim;
    const bool meets_dropped = array.dropped.Touches(part.box[order]);
    if (!meets_dropped && change_.edits().empty() && !MeetsMarks(array, part.box)) return {};
    if (meets_dropped && (array.dropped - Met(array, order).superseded).Touches(part.box[order]))
      return array.Admits(part.box);
    if (part.box.cell_count() == 0) return {};
    for (int axis = 0; axis < part.box.rank(); ++axis) {
      if (axis != order && !array.steps.reruns.contains(axis)) continue;
      const Range& steps = part.box[axis];
      const RerunMarks& met = Met(array, axis);
      if (!met.superseded.Touches(steps) && !met.mixed.Touches(steps)) continue;
      Steps& own = StepsOf(array, axis);
      if (!AddAmong(steps, met.superseded, own.renewed) ||
          (!part.clears() && !AddAmong(steps, met.superseded, own.written))) {
        return TooScattered(array);
      }
      if (!part.clears() && !AddAmong(steps, UntalliedSteps(met), own.resumed))
        return TooScattered(array);
      TallyWrite(part.array->shape, part.box, axis, own.marks);
    }
    return {};
  }

  // A late variable is worked out from the others, so it begins no step for them.
  void BeginSteps() {
    std::map<RunFinder::Run, RangeSet> begun;
    for (auto& [place, own] : steps_) {
      const ArrayEntry& array = *after_.Find(place.first);
      if (own.renewed.empty() && own.resumed.empty()) continue;
      own.is_label = runs().IsLabel(array, place.second);
      if (own.is_label) {
        own.written = {};
      } else if (IsVariableOfGroup(array) && !array.steps.late) {
        RangeSet& steps = begun[runs().RunOf(array, place.second)];
        steps = steps | own.written | own.resumed;
      }
    }
    for (const auto& [run, steps] : begun) {
      for (const RunFinder::Member& member : runs().MembersOf(run)) LeaveBehind(member, steps);
    }
    for (auto& [place, own] : steps_) Unmark(own.renewed, own.marks);
  }

  Status AddPublications() {
    std::set<RunFinder::Run> restarted;
    for (const pb::Edit& edit : change_.edits()) {
      const ArrayId id{edit.publish().array()};
      const auto now = edit.has_publish() && before_.Find(id) ? after_.Find(id) : nullptr;
      if (!now || now->steps.withdrawals.empty()) continue;
      const int order = now->layout->order_dim;
      if (IsVariableOfGroup(*now)) restarted.insert(runs().RunOf(*now, order));
      const RangeSet steps =
          RangeSet(edit.publish().start(), edit.publish().stop()) & now->published;
      if (const auto own = steps_.find({id, order}); own != steps_.end())
        own->second.published = own->second.published | steps;
      if (!edit.publish().if_written()) UPWELL_TRY(CheckPublished(*now, order, steps));
    }
    // An array that is late or ordered otherwise may publish nothing, and shows with its run.
    for (const RunFinder::Run& run : restarted) {
      std::optional<RangeSet> published;
      for (const auto& [array, axis] : runs().MembersOf(run)) {
        const bool is_ordered = axis == array->layout->order_dim;
        if ((is_ordered && !array->steps.late) || !array->steps.reruns.contains(axis)) continue;
        if (!published) published = runs().PublishedIn(after_, run);
        RerunMarks marks = array->steps.reruns.at(axis);
        if (is_ordered) {
          if (renews_ && marks.from && *marks.from < published->stop())
            StepsOf(*array, axis).ends_restart = true;
          continue;
        }
        UPWELL_TRY(CheckPublished(*array, axis, *published));
        NotePublished(*published, marks);
        if (steps_.contains({array->id(), axis}) || marks != array->steps.reruns.at(axis))
          StepsOf(*array, axis).published = *published;
      }
    }
    return {};
  }

  Renewal::Plan Finish() const {
    Renewal::Plan plan;
    for (const auto& [place, own] : steps_) {
      const auto remark = [own, axis = place.second](CatalogDraft& /*draft*/, ArrayEntry& array) {
        if (axis == array.layout->order_dim)
          array.steps.rewritten = array.steps.rewritten - own.withheld;
        Remark(array, axis, [&](RerunMarks& marks) {
          marks.superseded.Intersect(own.marks.superseded);  // The edits may have taken some.
          marks.mixed = own.marks.mixed;
          marks.tallies = own.marks.tallies;
          NotePublished(own.published, marks);
          if (own.ends_restart) marks.from.reset();
        });
      };
      plan[place] = {own.renewed, !own.written.empty(), own.is_label, remark};
    }
    return plan;
  }

 private:
  RunFinder& runs() { return runs_ ? *runs_ : runs_.emplace(after_); }

  // Where the array's run restarted, if that is under way and left no mark on the array.
  std::optional<std::int64_t> MissedRestart(const ArrayEntry& old, int axis) {
    const auto now = restarts_.empty() ? nullptr : after_.Find(old.id());
    if (!now || !IsVariableOfGroup(*now)) return std::nullopt;
    const auto restart = restarts_.find(runs().RunOf(*now, axis));
    if (restart == restarts_.end() || old.steps.reruns.contains(axis)) return std::nullopt;
    const bool is_known = !old.steps.withdrawals.empty() || old.published.stop() > restart->second;
    if (axis == old.layout->order_dim && is_known) return std::nullopt;
    return restart->second;
  }

  // The marks that the change's writes meet, even if it also publishes or takes those steps.
  // Withdrawn steps that have been freed count as superseded.
  const RerunMarks& Met(const ArrayEntry& array, int axis) {
    const auto [known, is_new] = met_.try_emplace({array.id(), axis});
    const auto old = is_new && renews_ ? before_.Find(array.id()) : nullptr;
    if (!old) return known->second;
    RerunMarks& marks = known->second = old->steps.RerunAlong(axis);
    if (const auto from = MissedRestart(*old, axis)) marks.from = from;
    const bool is_ordered = axis == array.layout->order_dim;
    if (!is_ordered && IsVariableOfGroup(array))
      NotePublished(runs().PublishedIn(before_, runs().RunOf(array, axis)), marks);
    RangeSet freed = WithdrawnSteps(*old);
    for (const pb::Edit::Steps* unpublish : withdrawals_[array.id()]) {
      if (MarkedAxis(array, *unpublish) == axis) Supersede(*old, *unpublish, marks);
      freed.Add(unpublish->start(), old->spec.shape[old->layout->order_dim]);
    }
    if (is_ordered) marks.superseded = marks.superseded | (freed & array.dropped);
    return marks;
  }

  Steps& StepsOf(const ArrayEntry& array, int axis) {
    const auto [own, is_new] = steps_.try_emplace({array.id(), axis});
    if (is_new) own->second.marks = Met(array, axis);
    return own->second;
  }

  // For each array of a run that has `begun` those steps anew.
  void LeaveBehind(const RunFinder::Member& member, const RangeSet& begun) {
    const auto& [array, axis] = member;
    const auto old = before_.Find(array->id());
    const RerunMarks& met = Met(*array, axis);
    const RangeSet left = met.superseded & begun;
    const bool is_variable = old && !runs().IsLabel(*array, axis);
    const bool is_derived = is_variable && array->steps.late;
    const int order = array->layout->order_dim;
    RangeSet renewed, withheld, mixed;
    if (member.is_ordered()) {
      // The step must be readable in all of them. Those that have cells there keep them.
      renewed = left & array->dropped;
      // What a late variable got before may have been worked out from the old step.
      if (is_derived) withheld = array->steps.rewritten & begun;
      if (is_variable && !is_derived) mixed = left - old->steps.unwritten - met.mixed;
    } else if (is_variable && !old->steps.unwritten.Covers(0, old->spec.shape[order])) {
      (is_derived ? renewed : mixed) = left;  // It has no way to withhold old cells.
    }
    if (renewed.empty() && withheld.empty() && mixed.empty()) return;
    Steps& own = StepsOf(*array, axis);
    own.renewed = own.renewed | renewed;
    own.withheld = withheld;
    own.marks.mixed = own.marks.mixed | mixed;
  }

  Status CheckPublished(const ArrayEntry& array, int axis, const RangeSet& steps) {
    const auto own = steps_.find({array.id(), axis});
    const RerunMarks& marks = own != steps_.end() ? own->second.marks : Met(array, axis);
    const Status status = CheckNotMixed(array, axis, marks, steps);
    return status.ok() || runs().IsLabel(array, axis) ? Status()
                                                      : ToldTo(rights_, array.spec.name, status);
  }

  const Catalog& before_;
  const Catalog& after_;
  const pb::Change& change_;
  const Rights& rights_;
  std::map<Place, Steps> steps_;
  bool renews_ = !change_.only_empties();
  std::optional<RunFinder> runs_;  // Most changes need none.
  std::map<ArrayId, std::vector<const pb::Edit::Steps*>> withdrawals_;
  std::map<RunFinder::Run, std::int64_t> restarts_;  // Under way, in the runs that it withdraws.
  std::map<Place, RerunMarks> met_;
};

}  // namespace

void Supersede(const ArrayEntry& array, const pb::Edit::Steps& unpublish, RerunMarks& marks) {
  const pb::RerunMarks& given = unpublish.rerun();
  const int axis = MarkedAxis(array, unpublish);
  const std::int64_t from = given.has_axis() ? unpublish.marked_from() : unpublish.start();
  const RangeSet steps(from, array.spec.shape[axis]);
  const int order = array.layout->order_dim;
  RangeSet blank = array.steps.unwritten | array.dropped;
  if (axis != order) blank = blank.Covers(0, array.spec.shape[order]) ? steps : RangeSet();
  const RangeSet since_last(marks.from.value_or(kMaxExtent), kMaxExtent);
  const RangeSet written = (steps & since_last) - marks.superseded - blank;
  const RangeSet doubted = (marks.mixed - marks.superseded) & steps;
  marks.tallies.erase(marks.tallies.lower_bound(from), marks.tallies.end());
  if (unpublish.supersedes()) {
    marks.superseded = (marks.superseded - steps) | (steps - written);
    marks.mixed = marks.mixed | written;
    marks.from = std::min(from, marks.from.value_or(from));
  } else if (!doubted.empty() && doubted.runs().begin()->first == from) {
    // It vouches for that step alone. Later ones keep their cells too, and are in doubt.
    const RangeSet kept = (marks.superseded & steps) - blank;
    marks.superseded = marks.superseded - kept;
    marks.mixed = (marks.mixed | kept) - RangeSet(from, from + 1);
  } else {
    marks.superseded = (marks.superseded - steps) | MarkedRuns(given.superseded(), steps);
    marks.mixed = (marks.mixed - steps) | MarkedRuns(given.mixed(), steps);
    if (marks.from >= from) marks.from.reset();
  }
}

Result<Renewal::Plan> PlanRenewal(const LogState& state, const Catalog& after,
                                  const pb::Change& change, const CommittedWrite& write) {
  UPWELL_LET(rights, Rights::OfAuthor(state.users, change));
  Planner planner(*state.catalog, after, change, rights);
  planner.AddNewcomers();
  for (const CommittedWrite::Part& part : write.parts) UPWELL_TRY(planner.AddWrite(part));
  planner.BeginSteps();
  UPWELL_TRY(planner.AddPublications());
  return planner.Finish();
}

}  // namespace upwell::level7
