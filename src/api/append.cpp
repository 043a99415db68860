// Turns an append into edits, for every language. log/datasets/placing.h says where its steps go.
#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>

#include "api/cluster_state.h"
#include "api/step_labels.h"
#include "base/bytes.h"
#include "base/limits.h"
#include "base/range_set.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "grid/labels.h"
#include "log/datasets/placing.h"
#include "log/datasets/publication.h"
#include "log/datasets/step_rules.h"

namespace upwell {
namespace {

// One array of the series, as the transaction's earlier edits leave it.
struct SeriesArray {
  SeriesArray(const ArrayInfo& array, const std::string& dim, const Transaction& transaction)
      : info(&array),
        axis(static_cast<int>(std::ranges::find(array.spec.dims, dim) - array.spec.dims.begin())),
        shape(array.spec.shape) {
    if (has_steps()) {
      published = RangeSet::Of(array.published);
      withdrawn = RangeSet::Of(array.withdrawn);
      rewritten = RangeSet::Of(array.rewritten);
      dropped = RangeSet::Of(array.dropped);
      unwritten = RangeSet::Of(array.unwritten);
      superseded = RangeSet::Of(array.superseded);
      doubted = RangeSet::Of(array.mixed) - superseded;
    }
    last_run = has_steps() ? array.withdrawn_from.value_or(kMaxExtent) : kMaxExtent;
    for (const Edit& edit : transaction.edits) {
      if (const auto* resize = std::get_if<edit::Resize>(&edit);
          resize != nullptr && resize->array == array.id) {
        for (std::size_t i = 0; i < std::min(shape.size(), resize->shape.size()); ++i)
          shape[i] = std::max(shape[i], resize->shape[i]);
      } else if (const auto* take = std::get_if<edit::Take>(&edit);
                 take != nullptr && take->array == array.id && has_steps()) {
        withdrawn.Remove(take->start, take->stop);
        last_run = std::max(last_run, take->stop);
      }
    }
    unwritten.Add(array.spec.shape[axis], kMaxExtent);
  }

  bool has_steps() const { return axis == info->order_dim; }
  Box BoxOf(const Range& steps) const {
    Box box;
    for (const std::int64_t extent : shape) box.push_back({0, extent});
    box[axis] = steps;
    return box;
  }

  const ArrayInfo* info;
  int axis;
  std::vector<std::int64_t> shape;
  RangeSet published, withdrawn, rewritten, dropped, unwritten, superseded;
  RangeSet doubted;  // Their cells may be this run's. The log judges that when they are published.
  std::int64_t last_run;  // Where the withdrawn steps that reach the end begin.
  bool decides = false;
  bool follows = false;
  bool is_label = false;
};

bool Holds(const RangeSet& steps, std::int64_t step) { return steps.Covers(step, step + 1); }

// Outermost first.
std::vector<SeriesArray> SeriesOf(const std::vector<ArrayInfo>& ordered,
                                  const std::vector<ArrayInfo>& others, const std::string& dim,
                                  const Publication& publication, const Transaction& transaction) {
  std::vector<SeriesArray> arrays;
  for (const auto* infos : {&ordered, &others}) {
    for (const ArrayInfo& info : *infos) {
      SeriesArray& array = arrays.emplace_back(info, dim, transaction);
      array.decides = publication.Decides(info.id);
      array.follows = publication.Follows(info.id);
      array.is_label = publication.IsLabel(info.id);
    }
  }
  std::ranges::stable_sort(arrays, {}, [](const SeriesArray& array) {
    return std::ranges::count(array.info->spec.name, '/');
  });
  return arrays;
}

// It has no columns yet.
StepTable TableOf(const std::vector<SeriesArray>& arrays) {
  StepTable table{.length = kMaxExtent};
  std::optional<std::int64_t> last_run;
  for (const SeriesArray& array : arrays) {
    table.length = std::min(table.length, array.shape[array.axis]);
    if (!array.decides) continue;
    if (!last_run) table.withdrawn = array.withdrawn;
    table.withdrawn.Intersect(array.withdrawn);
    last_run = std::max(last_run.value_or(0), array.last_run);
  }
  table.next = std::min(last_run.value_or(table.length), table.length);
  return table;
}

// Makes the edits and writes of steps that have been placed.
class AppendEditor {
 public:
  // `key` has the table's key. `is_part` says that other arrays share the labels. From level 8 on,
  // the log `tends_late` variables that are not given.
  AppendEditor(const std::vector<SeriesArray>& arrays, const StepTable& table,
               const SeriesArray* key, const NewSteps& steps, bool is_part, bool tends_late)
      : arrays_(arrays),
        table_(table),
        coordinate_(key),
        new_(steps),
        is_part_(is_part),
        tends_late_(tends_late) {}

  Status Add(const Range& steps, Transaction& transaction) const {
    for (const SeriesArray& array : arrays_) UPWELL_TRY(CheckMayTake(array, steps));
    std::vector<Edit> conditions;
    for (const SeriesArray& array : arrays_) {
      if (tends_late_ && array.follows && !new_.cells.contains(array.info->id)) {
        Grow(array, steps, transaction);
        if (new_.publish && array.has_steps())
          transaction.edits.emplace_back(
              edit::Publish{array.info->id, steps.start, steps.count(), true});
        continue;
      }
      if (!new_.step) conditions.emplace_back(Condition(array, steps));
      AddArray(array, steps, conditions, transaction);
    }
    // They speak of the shapes before the commit.
    transaction.edits.insert(transaction.edits.begin(), conditions.begin(), conditions.end());
    return {};
  }

 private:
  static edit::ExpectShape SameShape(const SeriesArray& array, const Range& steps) {
    return {.array = array.info->id,
            .shape_version = array.info->shape_version,
            .first_step = steps.start};
  }

  edit::ExpectShape Condition(const SeriesArray& array, const Range& steps) const {
    const ArrayInfo& info = *array.info;
    edit::ExpectShape condition = SameShape(array, steps);
    if (const auto given = new_.cells.find(info.id); given != new_.cells.end()) {
      if (given->second) condition.cells_digest = Checksum(*given->second);
    } else if (array.has_steps() && (array.withdrawn.Touches(steps) || IsWithdrawn(steps.start))) {
      // What becomes of its cells depends on whether anybody has written them.
      condition.judged_steps = steps;
      condition.untouched = UntouchedSteps(RangeSet::Of(info.unwritten), array.rewritten, steps);
    }
    return condition;
  }

  // For a given step. Others may grow a variable and write their share of the step, but nobody may
  // label or withdraw it, or its cells could be those of another time.
  edit::ExpectShape NotOvertaken(const SeriesArray& array, const Range& steps,
                                 bool relabels) const {
    edit::ExpectShape condition = SameShape(array, steps);
    if (&array != coordinate_) {
      if (!relabels) condition.restarts = array.info->restarts;
    } else if (array.has_steps()) {
      condition.cells_digest = Condition(array, steps).cells_digest;
      condition.judged_steps = steps;
      condition.untouched =
          UntouchedSteps(RangeSet::Of(array.info->unwritten), array.rewritten, steps);
    }
    return condition;
  }

  bool IsWithdrawn(std::int64_t step) const { return Holds(table_.withdrawn, step); }

  bool Relabels(std::int64_t step, std::int64_t start) const {
    return key_ != nullptr && IsPresent(key_->At(step)) && !table_.KeepsLabels(step, start);
  }

  // A failed append of 0.4.0 may have emptied the label. An array that is ordered otherwise has no
  // withdrawn steps to remember that by, and a late one may have been written under the old label.
  bool RelabelsFor(const SeriesArray& array, std::int64_t step, std::int64_t start) const {
    return Relabels(step, start) ||
           ((!array.has_steps() || array.follows || (tends_late_ && &array == coordinate_)) &&
            coordinate_ != nullptr && IsWithdrawn(step) && !Holds(coordinate_->unwritten, step) &&
            !table_.KeepsLabels(step, start));
  }

  Status CheckMayTake(const SeriesArray& array, const Range& steps) const {
    if (!array.decides) return {};
    const std::string& name = array.info->spec.name;
    if (array.published.Touches(steps)) {
      return Error(Code::kInvalidArgument,
                   "'{}' has published that step, and an append never overwrites one; append after "
                   "the latest step or, for a restart, unpublish first",
                   name);
    }
    for (std::int64_t step = steps.start; step < std::min(steps.stop, table_.length); ++step) {
      if (!Relabels(step, steps.start)) continue;
      if (is_part_) return RelabelsWithdrawnStep(array.info->spec, key_->At(step));
      if (!new_.step || (Holds(array.withdrawn, step) && !Holds(array.rewritten, step))) continue;
      return Error(
          Code::kInvalidArgument,
          "that step of '{}' has the label {}, and its cells cannot get another; unpublish "
          "it, and then write its cells in the same transaction as the append",
          name, ToString(key_->At(step)));
    }
    return {};
  }

  // Whether the step may have cells that do not belong to what is being appended, or has been
  // freed and must be made to hold cells again.
  bool HasLeftovers(const SeriesArray& array, std::int64_t step, std::int64_t start) const {
    const bool is_withdrawn = Holds(array.withdrawn, step);
    if (Holds(array.dropped, step) ? !is_withdrawn : Holds(array.unwritten, step)) return false;
    if (RelabelsFor(array, step, start)) return true;
    // A late variable's cells were worked out from the step that is being replaced.
    return is_withdrawn && !Holds(array.rewritten, step) && !Holds(array.doubted, step) &&
           (array.follows || (!table_.KeepsLabels(step, start) &&
                              (!tends_late_ || Holds(array.superseded | array.dropped, step))));
  }

  // Where no variable is ordered by the steps, their labels say which are published.
  bool PublishesRun(const SeriesArray& array) const {
    return array.decides && array.is_label &&
           std::ranges::any_of(arrays_, [](const SeriesArray& one) { return !one.is_label; });
  }

  // Whether they were stored ahead. To write them again would end the addresses that served them.
  bool HasItsLabels(const SeriesArray& array, const Range& steps,
                    const Transaction& transaction) const {
    const ArrayInfo& info = *array.info;
    if (!IsCoordinate(info.spec, info.spec.order) || !array.has_steps() ||
        array.unwritten.Touches(steps) || array.withdrawn.Touches(steps) ||
        !transaction.tickets.empty() ||
        std::ranges::count(transaction.writes, info.id, &BoxWrite::array) > 0) {
      return false;
    }
    return std::ranges::all_of(std::views::iota(steps.start, steps.stop), [&](std::int64_t step) {
      return table_.KeepsLabels(step, steps.start);
    });
  }

  void AddArray(const SeriesArray& array, const Range& steps, std::vector<Edit>& conditions,
                Transaction& transaction) const {
    const std::uint64_t id = array.info->id;
    const auto cells = new_.cells.find(id);
    const bool is_given = cells != new_.cells.end();
    RangeSet leftovers;
    RangeSet taken = RangeSet::Of({steps});
    RangeSet relabelled;
    for (std::int64_t step = steps.start; step < std::min(steps.stop, table_.length); ++step) {
      if (RelabelsFor(array, step, steps.start)) relabelled.Add(step, step + 1);
      if (!is_given && HasLeftovers(array, step, steps.start)) leftovers.Add(step, step + 1);
      // Cells that are kept stay withdrawn until somebody publishes them. Of a late variable's, the
      // log decides whether this append does.
      const bool is_judged = new_.publish || Holds(array.doubted, step);
      const bool stays = array.follows ? is_judged && !Holds(leftovers, step) : !new_.publish;
      if (stays && !is_given && Holds(array.withdrawn, step) &&
          (array.follows || table_.KeepsLabels(step, steps.start)))
        taken.Remove(step, step + 1);
    }
    const bool relabels = !relabelled.empty();
    for (const Range& run : leftovers.Ranges())
      transaction.edits.emplace_back(Clearing(array, run));
    if (new_.step && !leftovers.runs().empty()) {
      // Another client may take the step, publish it in this array alone, or write to it.
      const SeriesArray& leader = *std::ranges::max_element(arrays_, {}, &SeriesArray::decides);
      conditions.emplace_back(SameShape(leader, steps));
      conditions.emplace_back(Condition(array, steps));
    } else if (new_.step && (array.decides || &array == coordinate_)) {
      conditions.emplace_back(NotOvertaken(array, steps, relabels));
    }
    Grow(array, steps, transaction);
    if (is_given && cells->second) {
      if (HasItsLabels(array, steps, transaction)) {
        conditions.emplace_back(
            edit::ExpectShape{id, array.info->shape_version, array.info->restarts});
      } else {
        transaction.writes.push_back({id, array.BoxOf(steps), *cells->second});
      }
    }
    if (!array.has_steps()) {
      if (relabels) transaction.edits.emplace_back(edit::Take{.array = id, .relabels = true});
      return;
    }
    // Labels may be published ahead of their steps, and a late variable may not have been
    // withdrawn.
    const bool is_published = array.published.Touches(steps);
    if (is_published && relabels)
      transaction.edits.emplace_back(edit::Unpublish{id, steps.start, /*keep_cells=*/true});
    if (!is_published || relabels) {
      for (const Range& run : (taken & relabelled).Ranges())
        transaction.edits.emplace_back(
            edit::Take{id, run.start, run.stop, false, /*relabels=*/true});
      for (const Range& run : (taken - relabelled).Ranges())
        transaction.edits.emplace_back(edit::Take{id, run.start, run.stop});
      for (const auto& [start, stop] : leftovers.runs())
        transaction.edits.emplace_back(
            edit::Take{.array = id, .start = start, .stop = stop, .emptied = true});
    }
    if (new_.publish || (is_given && !PublishesRun(array))) {
      transaction.edits.emplace_back(
          edit::Publish{id, steps.start, steps.count(), !is_given && array.follows});
    }
  }

  static void Grow(const SeriesArray& array, const Range& steps, Transaction& transaction) {
    if (array.shape[array.axis] >= steps.stop) return;
    edit::Resize resize{array.info->id, std::vector<std::int64_t>(array.shape.size(), -1),
                        array.follows};
    resize.shape[array.axis] = steps.stop;
    transaction.edits.emplace_back(std::move(resize));
  }

  static edit::Clear Clearing(const SeriesArray& array, const Range& steps) {
    edit::Clear clear{array.info->id, array.BoxOf(steps)};
    for (int dim = 0; dim < clear.box.rank(); ++dim)
      clear.box[dim].stop = std::min(clear.box[dim].stop, array.info->spec.shape[dim]);
    return clear;
  }

  const std::vector<SeriesArray>& arrays_;
  const StepTable& table_;
  const LabelColumn* key_ = table_.Key();
  const SeriesArray* coordinate_;
  const NewSteps& new_;
  const bool is_part_;
  const bool tends_late_;
};

Status TakesOtherArrays(const std::string& dim) {
  return Error(Code::kInvalidArgument,
               "an append takes steps of the arrays that have '{}' in the group's run and members",
               dim);
}

Status CheckCells(const std::vector<SeriesArray>& arrays, const NewSteps& steps,
                  const std::string& dim) {
  if (arrays.empty() || steps.count < 0) return TakesOtherArrays(dim);
  std::vector<std::string> lacking;
  for (const SeriesArray& array : arrays) {
    const ArrayInfo& info = *array.info;
    const auto cells = steps.cells.find(info.id);
    if (cells == steps.cells.end() && !array.follows) lacking.push_back(info.spec.name);
    if (cells == steps.cells.end() || !cells->second) continue;
    const std::int64_t count = array.BoxOf({0, steps.count}).cell_count();
    if (std::ssize(*cells->second) / info.cell_bytes != count) {
      return Error(Code::kInvalidArgument,
                   "{} steps of '{}' have {} cells, but {} bytes were given", steps.count,
                   info.spec.name, count, cells->second->size());
    }
  }
  if (steps.step || !steps.publish || lacking.empty()) return {};
  return Error(Code::kInvalidArgument,
               "an append along '{}' needs exactly the arrays that have it, and lacks '{}'", dim,
               fmt::join(lacking, "', '"));
}

// Adds a column for each coordinate that the append gives labels.
Status ReadColumns(const Cluster& cluster, const GroupSteps& run,
                   const std::vector<SeriesArray>& arrays, const NewSteps& steps,
                   const Transaction& transaction, StepTable& table) {
  const std::int64_t end = steps.step.value_or(table.length);
  const bool go_to_end = std::ranges::all_of(arrays, [end](const SeriesArray& array) {
    return array.shape[array.axis] == end && array.info->spec.shape[array.axis] == end &&
           array.info->withdrawn.empty() && array.last_run >= end;
  });
  const std::set<std::string> other_times = OtherTimes(run.arrays(), run.dim());
  for (const SeriesArray& array : arrays) {
    const ArrayInfo& info = *array.info;
    const auto cells = steps.cells.find(info.id);
    const bool is_index = IsCoordinate(info.spec, run.dim());
    if (cells == steps.cells.end() || !cells->second || steps.count == 0 ||
        (!is_index && !other_times.contains(info.spec.name))) {
      continue;
    }
    LabelColumn& column =
        table.columns.emplace_back(LabelColumn{.name = info.spec.name,
                                               .is_index = is_index,
                                               .holds_dates = HoldsTimes(info.spec),
                                               .given = ParseLabels(info, *cells->second)});
    // Where steps can only go to the end, it is enough to know that they follow all others.
    if (go_to_end && is_index) {
      UPWELL_LET(follow, FollowManyLabels(cluster, info, column.given));
      if (follow) continue;
    }
    UPWELL_LET(stored, ReadLabels(cluster, info, transaction));
    column.stored = std::move(stored);
    RangeSet redated = RangeSet::Of(info.redated);
    redated.Intersect(array.withdrawn);
    for (const auto& [start, stop] : redated.runs())
      std::fill(column.stored.begin() + start, column.stored.begin() + stop, StepLabel());
  }
  return {};
}

Result<Range> AppendToRun(const Cluster& cluster, const GroupSteps& run,
                          const std::vector<SeriesArray>& arrays, bool is_part,
                          const NewSteps& steps, Transaction& transaction) {
  UPWELL_TRY(CheckCells(arrays, steps, run.dim()));
  StepTable table = TableOf(arrays);
  UPWELL_TRY(ReadColumns(cluster, run, arrays, steps, transaction, table));
  const LabelColumn* labels = table.Key();
  const SeriesArray* key = nullptr;
  PlaceRequest request{steps.count, steps.step, steps.repeat_labels};
  request.starts_forwards = steps.starts_forwards;
  for (const SeriesArray& array : arrays) {
    if (labels != nullptr && array.info->spec.name == labels->name) key = &array;
    if (!array.has_steps() || !array.info->retained_steps) continue;
    request.order_matters = true;
    request.starts_forwards |= *array.info->retained_steps <= steps.count;
  }
  // A resize may have given steps their labels again, while their cells are still withdrawn.
  if (key != nullptr && key->has_steps())
    table.next = std::clamp(key->last_run, table.next, table.length);
  UPWELL_LET(start, PlaceSteps(table, request));
  const Range added{start, start + steps.count};
  if (steps.count == 0) return added;
  UPWELL_LET(tends_late, cluster.state()->Run(HasLevel, Level::kRelease08));
  UPWELL_TRY(AppendEditor(arrays, table, key, steps, is_part, tends_late).Add(added, transaction));
  return added;
}

}  // namespace

std::int64_t GroupSteps::next_step() const {
  const auto arrays = SeriesOf(ordered_, others_, dim_, *publication_, Transaction());
  return arrays.empty() ? 0 : TableOf(arrays).FirstFreeStep();
}

Status GroupSteps::CheckStillHasPlace(const ArrayInfo& times, std::int64_t step,
                                      const Transaction& transaction) const {
  if (!cluster_ || times.spec.dims.size() != 1 || !HoldsTimes(times.spec)) return {};
  const SeriesArray array(times, dim_, transaction);
  if (!Holds(array.withdrawn, step)) return {};
  UPWELL_LET(stored, ReadLabels(*cluster_, times, transaction));
  StepTable table{.length = std::ssize(stored), .withdrawn = array.withdrawn};
  const StepLabel time = stored.at(step);
  table.columns.push_back(
      {.name = times.spec.name, .holds_dates = true, .stored = stored, .given = {time}});
  if (PlaceSteps(table, {.step = step}).ok() || !table.IsInOrder()) return {};
  return Error(Code::kInvalidArgument,
               "step {} of '{}' has the label {}, which the run has passed since its restart; "
               "append it with a later time, or publish each array by itself",
               step, publication_->RunOf(times.id), ToString(time));
}

Result<Range> GroupSteps::Append(const Cluster& cluster, const NewSteps& steps,
                                 Transaction& transaction) const {
  const std::vector<GroupSteps> runs = Runs();
  UPWELL_LET(added, AppendToRuns(cluster, runs.size() > 1 ? std::span(runs) : std::span(this, 1),
                                 steps, transaction));
  const auto first = std::ranges::find(added, steps.count, &Range::count);
  return first != added.end() ? *first : added.front();
}

Result<std::vector<Range>> GroupSteps::AppendToRuns(const Cluster& cluster,
                                                    std::span<const GroupSteps> runs,
                                                    const NewSteps& steps,
                                                    Transaction& transaction) {
  if (runs.empty()) return Error(Code::kInvalidArgument, "an append needs a run");
  std::vector<NewSteps> shares;
  NewSteps rest = steps;
  auto cells = std::exchange(rest.cells, {});
  for (const GroupSteps& run : runs) {
    NewSteps& own = shares.emplace_back(rest);
    for (const ArrayInfo& array : run.arrays()) own.cells.insert(cells.extract(array.id));
    // Nothing tells what pace a member will go at, and a step without a time would lie between its
    // own.
    if (own.cells.empty() && !steps.publish && !steps.step && !steps.cells.empty() &&
        (run.coordinate() != nullptr || !OtherTimes(run.ordered(), run.dim()).empty())) {
      own.count = 0;
    }
  }
  if (!cells.empty()) return TakesOtherArrays(runs.front().dim_);
  std::vector<Range> added;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const GroupSteps& run = runs[i];
    const auto arrays =
        SeriesOf(run.ordered_, run.others_, run.dim_, *run.publication_, transaction);
    const bool is_part = run.reference_.empty() && !arrays.empty() &&
                         arrays.front().info->spec.name.find('/') != std::string::npos;
    UPWELL_LET(range, AppendToRun(cluster, run, arrays, is_part, shares[i], transaction));
    added.push_back(range);
  }
  return added;
}

}  // namespace upwell
