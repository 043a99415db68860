#include "api/intervals.h"

#include <algorithm>
#include <cmath>

#include "api/cluster_state.h"
#include "api/coding.h"
#include "api/dates.h"
#include "api/step_labels.h"
#include "base/status.h"
#include "client/cluster/metadata.h"
#include "grid/attribute_text.h"
#include "grid/cell_types.h"
#include "grid/labels.h"
#include "log/records/declarations.h"
#include "upwell/group_steps.h"

namespace upwell {
namespace {

// What a count of one stands for, in dates or in spans of time such as a forecast's lead.
Result<Calendar::Units> UnitOfLabels(ArraySpec labels) {
  if (constexpr std::string_view kSpan = "timedelta64"; labels.dtype.starts_with(kSpan)) {
    labels.dtype.replace(0, kSpan.size(), "datetime64");
  } else if (const std::string units = TextOf(labels.attributes, "units"); !HoldsTimes(labels)) {
    labels.attributes["units"] =
        fmt::format("\"{} since 1970-01-01\"", units.substr(0, units.find(' ')));
  }
  UPWELL_LET(dates, UnitsOfDates(labels));
  return dates.second;
}

std::string CountTypeOf(const ArraySpec& labels) {
  const auto coding = WithCoding({.statistic = Statistic::kCount}, labels);
  return coding.ok() ? coding->dtype : labels.dtype;
}

// A run that has no arrays yet is judged by its first append.
Status CheckRunCounts(const GroupSteps& run, Duration interval) {
  const std::vector<ArrayInfo> arrays = run.arrays();
  const std::set<std::string> other_times = OtherTimes(arrays, run.dim());
  for (const ArrayInfo& array : arrays) {
    if (IsCoordinate(array.spec, run.dim())) return IntervalIn(array.spec, interval).status();
  }
  if (arrays.empty() || !other_times.empty()) return {};
  return Error(
      Code::kInvalidArgument,
      "'{}' has no coordinate '{}' with the times of its steps, so it can have no interval",
      run.name(), run.dim());
}

}  // namespace

Result<long double> IntervalIn(const ArraySpec& labels, Duration interval) {
  const auto unit = UnitOfLabels(labels);
  if (!unit.ok() || labels.dims.size() != 1) {
    return Error(
        Code::kInvalidArgument,
        "'{}' does not count time in units such as hours, so its run can have no interval; "
        "give it `units`, or end the interval with every='none'",
        labels.name);
  }
  if (!labels.dtype.starts_with("float") && interval.count() % unit->length != 0) {
    return Error(Code::kInvalidArgument,
                 "'{}' counts in whole units, and the run's interval of {:g} s is no multiple of "
                 "those",
                 labels.name, std::chrono::duration<double>(interval).count());
  }
  return static_cast<long double>(interval.count()) / static_cast<long double>(unit->length);
}

std::shared_ptr<const std::string> CellsOfLabels(const ArraySpec& labels,
                                                 const std::vector<StepLabel>& numbers) {
  auto cells = std::make_shared<std::string>();
  WithCellType(CountTypeOf(labels), [&](auto cell) {
    for (const StepLabel& number : numbers) {
      cell = static_cast<decltype(cell)>(std::get<long double>(number));
      cells->append(reinterpret_cast<const char*>(&cell), sizeof cell);
    }
  });
  return cells;
}

Result<Transaction> PlanSteps(const Cluster& cluster, const std::string& group,
                              const std::string& dim, std::chrono::nanoseconds interval) {
  if (interval.count() < 0) return Error(Code::kInvalidArgument, "an interval cannot be negative");
  UPWELL_LET(is_upgraded, cluster.state()->Run(HasLevel, Level::kRelease07));
  if (!is_upgraded) {
    return Error(Code::kInvalidArgument,
                 "a run can have an interval once all nodes have been upgraded to 0.7.0");
  }
  edit::SetAttributes note{.group = group};
  if (interval.count() == 0) {
    note.erase.push_back(kIntervalKeyStart + dim);
  } else {
    UPWELL_LET(listing, cluster.List(group));
    UPWELL_TRY(CheckRunCounts(GroupSteps::Along(listing, dim).WithoutMembers(), interval));
    note.set[kIntervalKeyStart + dim] = std::to_string(interval.count());
  }
  return Transaction{.edits = {edit::SetSteps{group, dim}, std::move(note)}};
}

}  // namespace upwell
