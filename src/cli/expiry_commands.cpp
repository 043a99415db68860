// delete, drop and retain. Each says what it frees, in dates.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/range_set.h"
#include "base/status.h"
#include "cli/commands.h"
#include "cli/step_ranges.h"
#include "cli/target.h"
#include "config/quantity.h"
#include "grid/reference.h"
#include "log/catalog_rules.h"

namespace upwell {
namespace {

// The first date and the last. None if the steps have no dates.
std::vector<std::string> EndDates(const Cluster& cluster, const std::string& name,
                                  const std::string& dim, const Range& steps) {
  const auto dates =
      cluster.DatesOf(name, dim, {steps.start, steps.stop, std::max(steps.count() - 1, 1L)});
  const bool known = dates.ok() && std::ranges::count(*dates, "") == 0;
  return known ? *dates : std::vector<std::string>();
}

std::string InWords(const Cluster& cluster, const std::string& name, const std::string& dim,
                    const Range& steps) {
  const std::string indices = fmt::format("{}:{} along {:?}", steps.start, steps.stop, dim);
  const std::vector<std::string> dates = EndDates(cluster, name, dim, steps);
  if (dates.empty()) return "steps " + indices;
  return fmt::format("{} to {} (steps {})", dates.front(), dates.back(), indices);
}

// The dates of each run in the array or group.
std::string AllOf(const Cluster& cluster, const std::string& name) {
  std::string text = fmt::format("all of {:?}", PlainName(name));
  const auto held = cluster.StepsOf(name);
  if (!held.ok()) return text;
  for (const auto& [group, arrays] : held->Series()) {
    const std::int64_t length = arrays[0]->spec.shape[arrays[0]->order_dim];
    text += fmt::format("\n  {} of {} in {:?}", InWords(cluster, group, held->dim(), {0, length}),
                        Count(arrays.size(), "array"), group);
  }
  return text;
}

// The steps that the group's window would drop now, by array.
std::map<std::uint64_t, RangeSet> OutsideWindow(const Listing& listing, const GroupSteps& steps,
                                                std::int64_t kept) {
  const auto follows_group = [&listing](const ArrayInfo& array) {
    for (std::string group = ParentOf(array.spec.name); group.size() > listing.name.size();
         group = ParentOf(group)) {
      if (DeclarationsIn(listing.groups.at(group)).retained_steps) return false;
    }
    return !array.has_own_window &&
           array.spec.name.find("/.", listing.name.size()) == std::string::npos;
  };
  std::map<std::uint64_t, RangeSet> outside;
  RangeSet common = RangeSet::Of({{0, INT64_MAX}});
  for (const auto& [group, arrays] : steps.Series()) {
    for (const ArrayInfo* array : arrays) {
      if (!follows_group(*array)) continue;
      outside[array->id];
      if (!array->late) common.Intersect(RangeSet::Of(array->published));
    }
  }
  const std::int64_t end = common.runs().empty() ? 0 : common.runs().rbegin()->second;
  for (auto& [array, freed] : outside) freed.Add(0, end > kept && end < INT64_MAX ? end - kept : 0);
  return outside;
}

// A line for each name that the edits remove, and for each run of steps that they newly drop.
Result<std::vector<std::string>> FreedBy(const Cluster& cluster, const Transaction& transaction,
                                         const GroupSteps* steps) {
  std::vector<std::string> lines;
  std::map<std::uint64_t, RangeSet> freed;
  for (const Edit& edit : transaction.edits) {
    if (const auto* drop = std::get_if<edit::Drop>(&edit)) {
      freed[drop->array].Add(drop->start, drop->stop);
    } else if (const auto* keep = std::get_if<edit::Retain>(&edit);
               steps && keep && keep->steps > 0) {
      freed[keep->array].Add(0, std::max(steps->latest().value_or(-1) + 1 - keep->steps, 0L));
    } else if (const auto* all = std::get_if<edit::RetainGroup>(&edit);
               steps && all && all->steps > 0) {
      UPWELL_LET(listing, cluster.List(all->group));
      freed = OutsideWindow(listing, *steps, all->steps);
    } else if (const auto* cycles = std::get_if<edit::RetainCycles>(&edit)) {
      UPWELL_LET(listing, cluster.List(cycles->group));
      for (const std::string& cycle : ExpiredCycles(CyclesOf(listing), cycles->cycles))
        lines.push_back(AllOf(cluster, listing.name + "/" + cycle));
    } else if (const auto* remove = std::get_if<edit::Remove>(&edit)) {
      lines.push_back(AllOf(cluster, remove->name));
    }
  }
  if (steps == nullptr) return lines;
  for (const auto& [group, arrays] : steps->Series()) {
    std::map<std::pair<std::int64_t, std::int64_t>, int> runs;
    for (const ArrayInfo* array : arrays) {
      for (const Range& run : array->dropped) freed[array->id].Remove(run.start, run.stop);
      for (const auto& run : freed[array->id].runs()) ++runs[run];
    }
    for (const auto& [run, count] : runs) {
      lines.push_back(fmt::format("{} of {} in {:?}",
                                  InWords(cluster, group, steps->dim(), {run.first, run.second}),
                                  Count(count, "array"), group));
    }
  }
  return lines;
}

Status CommitAndTell(const Cluster& cluster, const Arguments& arguments,
                     const Result<Transaction>& transaction, const GroupSteps* steps = nullptr) {
  UPWELL_TRY(transaction);
  const bool dry = arguments.contains("dry_run");
  UPWELL_LET(lines, FreedBy(cluster, *transaction, steps));
  if (!dry) UPWELL_TRY(cluster.Commit(*transaction));
  for (const std::string& line : lines) fmt::print("{} {}\n", dry ? "Would free" : "Freed", line);
  if (lines.empty())
    fmt::print("No step of {:?} {} freed.\n", arguments.at("name"), dry ? "would be" : "was");
  return {};
}

Status Delete(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.at("name").empty()) return Error(Code::kInvalidArgument, "NAME is empty");
  UPWELL_LET(listing, cluster.List(arguments.at("name")));
  const std::string& name = listing.name;
  if (listing.groups.contains(name) && !listing.arrays.empty() &&
      !arguments.contains("recursive")) {
    return Error(Code::kInvalidArgument, "{:?} is a group of {}; add --recursive to delete them",
                 name, Count(listing.arrays.size(), "array"));
  }
  return CommitAndTell(cluster, arguments, Transaction{.edits = {edit::Remove{name}}});
}

// On an axis of dates, 2016, 201601 and 20160106 may each be a date or an index.
Status CheckNoYear(const Cluster& cluster, const GroupSteps& steps, const std::string& text) {
  constexpr int kYearsAround = 200;
  for (const auto& [group, arrays] : steps.Series()) {
    const auto dates = EndDates(cluster, group, steps.dim(), {0, steps.length()});
    if (dates.empty()) continue;
    const int first = std::stoi(dates.front());
    const int last = std::stoi(dates.back());
    for (const std::string& bound : std::vector<std::string>(absl::StrSplit(text, ':'))) {
      int year = 0;
      if (!absl::SimpleAtoi(bound.size() % 2 == 0 ? bound.substr(0, 4) : bound, &year)) continue;
      const int around = bound.size() >= 4 ? kYearsAround : 0;
      if (year < std::min(first, last) - around || year > std::max(first, last) + around) continue;
      return Error(
          Code::kInvalidArgument,
          "{} could be a date or an index, so nothing was freed; write a date as {:04}-12, "
          "or give indices with --steps",
          bound, year);
    }
  }
  return {};
}

Status Drop(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.contains("time") == arguments.contains("steps")) {
    return Error(Code::kInvalidArgument, "give either --time or --steps");
  }
  const std::string flag = arguments.contains("time") ? "time" : "steps";
  const std::string& text = arguments.at(flag);
  if (text.ends_with(':')) {  // As an unset variable leaves it.
    return Error(
        Code::kInvalidArgument,
        "--{} {:?} has no end, so nothing was freed; for the newest steps too, write {}end", flag,
        text, text);
  }
  UPWELL_LET(steps, StepsOf(cluster, arguments));
  if (const auto dates = SplitDates(text); dates && flag == "time") {
    const auto plan = cluster.PlanDropDates(arguments.at("name"), ValueOr(arguments, "dim"),
                                            dates->first, dates->second);
    return CommitAndTell(cluster, arguments, plan, &steps);
  }
  if (flag == "time") UPWELL_TRY(Blame("--time", CheckNoYear(cluster, steps, text)));
  UPWELL_LET(range, Blame("--" + flag, ParseIndices(text, steps.length())));
  Transaction transaction;
  UPWELL_TRY(steps.Drop(range.start, range.stop, transaction));
  return CommitAndTell(cluster, arguments, transaction, &steps);
}

Status Retain(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.contains("steps") == arguments.contains("cycles")) {
    return Error(Code::kInvalidArgument, "give either --steps or --cycles");
  }
  const std::string flag = arguments.contains("steps") ? "steps" : "cycles";
  const std::string& given = arguments.at(flag);
  UPWELL_LET(count, Blame("--" + flag, given == "all" ? Result<std::int64_t>(0)
                                                      : ParseInteger(given, 1, INT64_MAX)));
  if (flag == "cycles") {
    return CommitAndTell(cluster, arguments, cluster.PlanRetainCycles(arguments.at("name"), count));
  }
  const auto steps = StepsOf(cluster, arguments);
  if (arguments.at("name").empty()) return steps.status();
  const auto plan = cluster.PlanRetain(arguments.at("name"), ValueOr(arguments, "dim"), count);
  return CommitAndTell(cluster, arguments, plan, steps.ok() ? &*steps : nullptr);
}

}  // namespace

std::vector<Command> ExpiryCommands() {
  const Option name = {"NAME", "An array or a group", Option::kRequired};
  const Option dim = {"--dim", "The dimension of the steps, unless it is the declared one or time"};
  return {
      ClusterCommand(
          "delete", "Delete an array or a group. Snapshots keep what they hold",
          "upwell delete scratch/run-7",
          {name, {"--recursive", "Delete a group with its arrays", Option::kFlag}, DryRunOption()},
          Delete),
      ClusterCommand("drop",
                     "Free some steps of an array or a group. The others keep their indices",
                     "upwell drop forecast --time :2027-01-06",
                     {name,
                      {"--time", "A:B, for dates A to B or indices A to B-1. B may be `end`"},
                      {"--steps", "The same, but always indices"},
                      dim,
                      DryRunOption()},
                     Drop),
      ClusterCommand("retain",
                     "Keep only the newest steps or cycles, now and as more are published",
                     "upwell retain forecast --cycles 10",
                     {name,
                      {"--steps", "How many steps to keep, or all"},
                      {"--cycles", "How many finished cycles to keep, or all. See set-cycles"},
                      dim,
                      DryRunOption()},
                     Retain),
  };
}

}  // namespace upwell
