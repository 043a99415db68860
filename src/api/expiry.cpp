// Works out what dropping and retaining would free, and refuses whatever is ambiguous.
#include <algorithm>
#include <regex>

#include "base/status.h"
#include "log/windows.h"
#include "upwell/upwell.h"

namespace upwell {
namespace {

// The first dimension is the ordering one by default, though it may be a map's rows or an
// ensemble's members.
Status CheckIsTime(const Cluster& cluster, const std::string& name, const std::string& dim) {
  static const std::regex kTimes(
      R"(t|dim_\d|.*(time|step|date|hour|day|month|year|lead|frame|record|iter).*)",
      std::regex::icase);
  if (std::regex_match(dim, kTimes) || cluster.DatesOf(name, dim, {0, 0}).ok()) return {};
  return Error(Code::kInvalidArgument,
               "the steps of '{0}' run along '{1}', which does not look like time, so nothing was "
               "freed; if you mean '{1}', name it as the dimension",
               name, dim);
}

// An ensemble's members have the same date at each index, and daily cycles do not.
Status CheckSameDates(const Cluster& cluster, const std::string& name, const GroupSteps& steps) {
  static const std::regex kDated(R"(.*(\d{6}|\d{4}\D\d\d).*)");
  const auto all = steps.Series();
  std::optional<std::vector<std::string>> first;
  const std::int64_t length = steps.latest().value_or(steps.length() - 1) + 1;
  for (const auto& [group, arrays] : all) {
    bool differs = std::regex_match(group.substr(std::min(name.size(), group.size())), kDated);
    if (!differs && all.size() > 1 && length > 0) {
      // The first step and the last that all have.
      const auto dates = cluster.DatesOf(group, steps.dim(), {0, length, std::max(length - 1, 1L)});
      if (!dates.ok() && dates.code() != Code::kInvalidArgument) return dates.status();
      if (dates.ok() && !first) first = *dates;
      differs = !dates.ok() || *dates != *first;
    }
    if (!differs) continue;
    return Error(Code::kInvalidArgument,
                 "'{}' holds groups, such as '{}', whose steps may have dates of their own, so "
                 "nothing was freed; name one of them, drop by date, or retain a number of cycles",
                 name, group);
  }
  return {};
}

}  // namespace

Result<GroupSteps> Cluster::StepsOf(const std::string& group, const std::string& dim,
                                    const Snapshot* snapshot) const {
  UPWELL_LET(listing, List(group, snapshot));
  auto steps = GroupSteps::Of(listing, dim);
  if (!steps.ok())
    return Error(Code::kInvalidArgument, "'{}': {}", group, steps.status().message());
  steps->check_ = [cluster = *this, group, named = !dim.empty()](const GroupSteps& found) {
    const auto all = found.Series();
    if (!named && !all.empty()) UPWELL_TRY(CheckIsTime(cluster, all.begin()->first, found.dim()));
    return CheckSameDates(cluster, group, found);
  };
  return steps;
}

Result<Transaction> Cluster::PlanDropDates(const std::string& name, const std::string& dim,
                                           const std::string& first,
                                           const std::string& last) const {
  UPWELL_LET(steps, StepsOf(name, dim));
  steps.check_ = nullptr;  // Dates say which dimension and which steps are meant.
  Transaction transaction;
  UPWELL_TRY(steps.Drop(0, 0, transaction));
  for (const auto& [group, arrays] : steps.Series()) {
    UPWELL_LET(found, FindDates(group, steps.dim(), first, last));
    // A coordinate further up may be another series' altogether.
    const std::int64_t length = arrays.front()->spec.shape[arrays.front()->order_dim];
    if (DatesOf(group, steps.dim(), {length - 1, length}).code() == Code::kOutOfRange &&
        length > 0) {
      return Error(Code::kInvalidArgument, "'{}' has more steps than dates; use indices", group);
    }
    for (const ArrayInfo* array : arrays) {
      if (found.count() == 0) continue;
      transaction.edits.emplace_back(edit::Drop{array->id, found.start, found.stop});
    }
  }
  return transaction;
}

Result<Transaction> Cluster::PlanRetainCycles(const std::string& group, std::int64_t cycles) const {
  UPWELL_LET(listing, List(group));
  if (group.empty() || !listing.groups.contains(group) || cycles < 0) {
    return Error(Code::kInvalidArgument, "'{}' is no group that could keep {} cycles", group,
                 cycles);
  }
  edit::SetAttributes note{.group = group, .erase = {kRetainedCyclesKey}};
  if (cycles == 0) return Transaction{.edits = {note}};
  note.set[kRetainedCyclesKey] = std::to_string(cycles);

  static const std::regex kNumbered(R"([^.].*\d.*|\d.*)");
  static const std::regex kYearLast(R"(\D*\d\d?\D+(\d\d?\D+)?\d{4}(\D.*)?)");
  std::map<std::string, bool, decltype(&IsNewerCycle)> published(IsNewerCycle);
  Status unclear;
  const auto add = [&](const std::string& name, bool has_step) {
    const std::string child = name.substr(0, name.find('/', group.size() + 1));
    const std::string last_part = child.substr(std::min(child.size(), group.size() + 1));
    if (!std::regex_match(last_part, kNumbered)) return;
    const auto entry = published.try_emplace(child).first;
    entry->second |= has_step;
    if (entry->first == child && CyclePattern(child) == CyclePattern(published.begin()->first) &&
        CyclePattern(child) == CyclePattern(published.rbegin()->first) &&
        !std::regex_match(last_part, kYearLast)) {
      return;
    }
    unclear = Error(Code::kInvalidArgument,
                    "the names in '{}', such as '{}', do not show which cycles are newest; name "
                    "them all alike, by a number or by a date with the year first",
                    group, last_part);
  };
  for (const auto& [name, attributes] : listing.groups) add(name, false);
  for (const ArrayInfo& array : listing.arrays) add(array.spec.name, array.latest.has_value());
  UPWELL_TRY(unclear);
  if (published.empty() && !listing.arrays.empty()) {
    return Error(Code::kInvalidArgument, "'{}' has no cycles, which are named by dates or numbers",
                 group);
  }
  const bool publishes = std::ranges::any_of(published, [](auto& cycle) { return cycle.second; });
  Transaction transaction{.edits = {note}};
  for (const auto& [cycle, has_step] : published) {
    if (cycles == 0) transaction.edits.emplace_back(edit::Remove{cycle});
    if (cycles > 0 && (has_step || !publishes)) --cycles;
  }
  return transaction;
}

}  // namespace upwell
