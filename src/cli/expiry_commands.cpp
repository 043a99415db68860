// delete, drop and retain. Each says what it frees, in dates.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/freeing.h"
#include "cli/step_ranges.h"
#include "cli/target.h"
#include "config/quantity.h"

namespace upwell {
namespace {

Status Free(const Cluster& cluster, const Arguments& arguments, const Result<Transaction>& plan) {
  UPWELL_LET(frees, CommitAndTell(cluster, arguments, plan));
  if (!frees) {
    fmt::print("No step of {:?} {} freed.\n", arguments.at("name"),
               arguments.contains("dry_run") ? "would be" : "was");
  }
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
  return Free(cluster, arguments, Transaction{.edits = {edit::Remove{listing.reference}}});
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
    return Free(cluster, arguments, plan);
  }
  if (flag == "time") UPWELL_TRY(Blame("--time", CheckNoYear(cluster, steps, text)));
  UPWELL_LET(range, Blame("--" + flag, ParseIndices(text, steps.length())));
  Transaction transaction;
  UPWELL_TRY(steps.Drop(range.start, range.stop, transaction));
  return Free(cluster, arguments, transaction);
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
    return Free(cluster, arguments, cluster.PlanRetainCycles(arguments.at("name"), count));
  }
  if (arguments.at("name").empty()) return Error(Code::kInvalidArgument, "NAME is empty");
  const auto plan = cluster.PlanRetain(arguments.at("name"), ValueOr(arguments, "dim"), count);
  return Free(cluster, arguments, plan);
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
