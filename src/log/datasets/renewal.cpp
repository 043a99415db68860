#include "log/datasets/renewal.h"

#include <algorithm>

#include "base/limits.h"
#include "base/status.h"
#include "grid/coverage.h"
#include "grid/cuts.h"
#include "grid/packed_fill.h"
#include "log/datasets/cover.h"
#include "log/datasets/rerun_marks.h"
#include "log/datasets/step_rules.h"
#include "log/state/catalog_rules.h"
#include "log/state/source_rules.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxRenewedRuns = 65'536;

Status TooScattered(const ArrayEntry& array) {
  return Error(Code::kLimitExceeded,
               "one commit may write {} separate runs of the withdrawn steps of '{}'; write "
               "neighbouring steps together",
               kMaxRenewedRuns, array.spec.name);
}

// Adds the indices of `steps` that are `among` those. False if that makes too many runs.
bool AddAmong(const Range& steps, const RangeSet& among, RangeSet& to) {
  for (const auto& [start, stop] : among.runs()) {
    const Range own = Clip(steps, start, stop);
    if (own.count() > 0 && own.step == 1) to.Add(own.start, own.stop);
    for (std::int64_t step = own.start; own.step > 1 && step < own.stop; step += own.step) {
      to.Add(step, step + 1);
      if (to.runs().size() > kMaxRenewedRuns) return false;
    }
  }
  return true;
}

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

bool FillsItsSteps(const CommittedWrite::Part& part, int axis) {
  for (int dim = 0; dim < part.box.rank(); ++dim) {
    const bool is_whole =
        dim == axis ? part.box[dim].step == 1 : part.box[dim].count() == part.array->shape[dim];
    if (!is_whole) return false;
  }
  return true;
}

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

// Refuses to empty `steps` of an array that has no way to show a cell as missing, unless the same
// change writes all of them.
Status CheckMayEmpty(const ArrayEntry& array, int axis, const RangeSet& steps,
                     const CommittedWrite& write) {
  if (steps.empty()) return {};
  ArraySpec spec = array.spec;
  spec.attributes = array.attributes.Unpack();
  if (!UnpacksItsFill(spec)) return {};
  Box all;
  for (const std::int64_t extent : spec.shape) all.push_back({0, extent});
  std::vector<Box> boxes;
  for (const CommittedWrite::Part& part : write.parts) {
    if (part.array->id() == array.id() && !part.clears()) boxes.push_back(part.box);
  }
  const RangeSet left = steps - CoveredSteps(all, axis, boxes);
  if (left.empty()) return {};
  return Error(Code::kInvalidArgument,
               "'{}' is packed with no marker, so the cells of the withdrawn step {} that this "
               "commit empties would read as values; write that whole step in one commit, or "
               "unpublish with keep_cells=True",
               spec.name, left.runs().begin()->first);
}

// A freed chunk may have any image or none, so all of it is cleared.
void AddFreedNeighbours(const ArrayEntry& array, RangeSet& steps) {
  const std::int64_t length = array.layout->chunk_shape[array.layout->order_dim];
  RangeSet chunks;
  for (const auto& [start, stop] : steps.runs())
    chunks.Add(start / length, (stop + length - 1) / length);
  chunks.Intersect(array.FreedChunkSteps());
  for (const auto& [first, last] : chunks.runs())
    steps.Add(first * length, std::min(last * length, array.spec.shape[array.layout->order_dim]));
}

// None is empty. Along another axis than its order, they leave out what it has dropped.
std::vector<Box> BoxesOfSteps(const ArrayEntry& array, int axis, const RangeSet& steps) {
  const int order = array.layout->order_dim;
  Box box;
  for (const std::int64_t extent : array.spec.shape) box.push_back({0, extent});
  const RangeSet rows = RangeSet(0, box[order].stop) - (axis == order ? RangeSet() : array.dropped);
  std::vector<Box> boxes;
  for (const Range& run : steps.Ranges()) {
    for (const Range& kept : rows.Ranges()) {
      box[order] = kept;
      box[axis] = run;
      if (box.cell_count() > 0) boxes.push_back(box);
      if (std::ssize(boxes) > kMaxChunksPerCommit) return boxes;  // Which is refused.
    }
  }
  return boxes;
}

}  // namespace

// Call its methods in their order.
class Renewal::Planner {
 public:
  Planner(const Catalog& before, const Catalog& after, const pb::Change& change,
          std::map<Place, Steps>& steps)
      : before_(before), after_(after), change_(change), steps_(steps) {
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
    return status.ok() || runs().IsLabel(array, axis) ? Status() : status;
  }

  const Catalog& before_;
  const Catalog& after_;
  const pb::Change& change_;
  std::map<Place, Steps>& steps_;
  bool renews_ = !change_.only_empties();
  std::optional<RunFinder> runs_;  // Most changes need none.
  std::map<ArrayId, std::vector<const pb::Edit::Steps*>> withdrawals_;
  std::map<RunFinder::Run, std::int64_t> restarts_;  // Under way, in the runs that it withdraws.
  std::map<Place, RerunMarks> met_;
};

Result<Renewal> Renewal::Of(const LogState& state, const Catalog& after, const pb::Change& change,
                            const CommittedWrite& write) {
  Renewal renewal;
  if (state.level < Level::kRelease07) return renewal;
  Planner planner(*state.catalog, after, change, renewal.steps_);
  planner.AddNewcomers();
  for (const CommittedWrite::Part& part : write.parts) UPWELL_TRY(planner.AddWrite(part));
  planner.BeginSteps();
  UPWELL_TRY(planner.AddPublications());
  UPWELL_TRY(renewal.AddClears(*state.catalog, after, write));
  return renewal;
}

Status Renewal::AddClears(const Catalog& before, const Catalog& after,
                          const CommittedWrite& write) {
  if (empty()) return {};
  std::map<Place, RangeSet> filled;
  std::uint32_t number = 0;
  for (const CommittedWrite::Part& part : write.parts) {
    const ArrayId id = part.array->id();
    if (part.clears()) ++number;
    for (auto own = steps_.lower_bound({id, 0}); own != steps_.end() && own->first.first == id;
         ++own) {
      const int axis = own->first.second;
      const Range& steps = part.box[axis];
      if (axis == part.array->layout->order_dim && !own->second.written.empty() && !part.clears())
        own->second.last_written = std::max(own->second.last_written, steps.stop - 1);
      if (FillsItsSteps(part, axis)) filled[own->first].Add(steps.start, steps.stop);
    }
  }
  std::int64_t chunks = 0;
  for (auto& [place, own] : steps_) {
    if (own.renewed.empty()) continue;
    const auto& [id, axis] = place;
    const auto array = after.Find(id);
    // A late variable never holds its run up.
    const RangeSet& emptied = array->steps.late || own.is_label ? own.written : own.renewed;
    UPWELL_TRY(CheckMayEmpty(*array, axis, emptied - filled[place], write));
    RangeSet cleared = own.is_label ? RangeSet() : own.renewed;
    if (axis == array->layout->order_dim) {
      RangeSet freed = own.renewed & array->dropped;
      AddFreedNeighbours(*array, freed);
      cleared = (cleared - before.Find(id)->steps.unwritten) | freed;
    }
    const auto geometry = std::make_shared<const Geometry>(array->geometry());
    for (const Box& box : BoxesOfSteps(*array, axis, cleared - filled[place])) {
      const std::int64_t count = Cuts(*array->layout, box).size();
      if (count > kMaxChunksPerCommit - chunks) return TooManyChunks(kMaxChunksPerCommit);
      chunks += count;
      clears_.push_back({geometry, box, kClearingId, number++});
      own.is_cleared = true;
    }
  }
  return {};
}

Status Renewal::Apply(CatalogDraft& draft) const {
  const LogState& state = draft.state();
  for (const auto& [place, own] : steps_) {
    UPWELL_TRY(draft.Modify(Raw(place.first), [&](ArrayEntry& array) {
      if (place.second == array.layout->order_dim) {
        const bool revives = !(array.dropped & own.renewed).empty();
        array.dropped = array.dropped - own.renewed;
        if (revives) {
          array.reached_shape = ReachedShape(array);
          array.reverted_at = state.version;
        }
        if (revives || own.is_cleared) NoteRestart(state, array);
        NoteEmptied(array, own.renewed);
        array.steps.rewritten = array.steps.rewritten - own.withheld;
      } else if (own.is_cleared) {
        NoteRestart(state, array);
      }
      std::size_t runs = 0;
      Remark(array, place.second, [&](RerunMarks& marks) {
        marks.superseded.Intersect(own.marks.superseded);  // The edits may have taken some.
        marks.mixed = own.marks.mixed;
        marks.tallies = own.marks.tallies;
        NotePublished(own.published, marks);
        if (own.ends_restart) marks.from.reset();
        runs = std::max(marks.superseded.runs().size(), marks.mixed.runs().size());
      });
      return runs > kMaxRenewedRuns ? TooScattered(array) : Status();
    }));
  }
  return {};
}

Status Renewal::CheckSomeAreKept(const Catalog& settled) const {
  Status lost;
  for (const auto& [place, own] : steps_) {
    const auto array = settled.Find(place.first);
    if (own.last_written < 0) continue;
    if (!array || !array->dropped.Covers(own.last_written, own.last_written + 1)) return {};
    lost = Error(Code::kDropped,
                 "step {} of '{}' has expired, as later steps fill its window, so nothing was "
                 "stored; go on with a later step, or unpublish those first",
                 own.last_written, array->spec.name);
  }
  return lost;
}

}  // namespace upwell
