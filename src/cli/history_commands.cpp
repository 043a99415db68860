// history, revert, keep-history and purge.
#include <absl/strings/numbers.h>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/moment_option.h"
#include "cli/target.h"
#include "client/catalog/history.h"
#include "config/quantity.h"
#include "report/json.h"
#include "report/table.h"

namespace upwell {
namespace {

Status ShowHistory(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(moments, cluster.History(ValueOr(arguments, "name")));
  Json json = Json::array();
  Table table = {{"TIME", "VERSION", "USER", "WHAT"}};
  for (const MomentInfo& moment : moments) {
    const std::uint64_t version = moment.snapshot.version;
    const std::string time = FormatUtc(moment.time);
    json.push_back(
        {{"time", time}, {"version", version}, {"user", moment.user}, {"what", moment.what}});
    table.push_back({time, std::to_string(version), moment.user, moment.what});
  }
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

Result<std::optional<MomentInfo>> MomentAt(const Cluster& cluster, const std::string& name,
                                           const std::string& at) {
  std::uint64_t version = 0;
  if (!absl::SimpleAtoi(at, &version)) {
    UPWELL_LET(period, ParsePeriod(at));
    return cluster.FindMoment(name, absl::ToChronoTime(period.first));
  }
  UPWELL_LET(moments, cluster.History(name));
  for (const MomentInfo& moment : moments) {
    if (moment.snapshot.version == version) return std::optional(moment);
  }
  return Error(Code::kNotFound, "{:?} has no moment of version {}; see `upwell history`", name, at);
}

Status RevertName(const Cluster& cluster, const Arguments& arguments) {
  const std::string& name = arguments.at("name");
  if (name.empty()) return Error(Code::kInvalidArgument, "NAME is empty");
  UPWELL_LET(moment, MomentAt(cluster, name, arguments.at("at")));
  if (!moment) {
    UPWELL_TRY(cluster.List(name, nullptr, 0));
    fmt::print("Nothing in {:?} has been overwritten or removed since then.\n", name);
    return {};
  }
  const bool is_dry = arguments.contains("dry_run");
  if (!is_dry) UPWELL_TRY(cluster.Revert(name, *moment));
  fmt::print("{} {:?} to {}, just before {} {}.\n", is_dry ? "Would revert" : "Reverted", name,
             FormatUtc(moment->time), moment->user, moment->what);
  return {};
}

Status KeepHistoryOf(const Cluster& cluster, const Arguments& arguments) {
  const std::string& given = arguments.at("time");
  UPWELL_LET(time, ParseDuration(given == "none" ? "0" : given));
  return cluster.KeepHistory(arguments.at("name"),
                             std::chrono::ceil<std::chrono::microseconds>(time));
}

Status PurgeName(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.contains("name") == arguments.contains("all"))
    return Error(Code::kInvalidArgument, "give either NAME or --all");
  if (arguments.contains("all")) {
    return WithClient(arguments, [](HostRuntime& /*runtime*/, Client& client) { return PurgeHistory(client, ""); });
  }
  return cluster.Purge(arguments.at("name"));
}

}  // namespace

std::vector<Command> HistoryCommands() {
  const Option name = {"NAME", "An array or a group", Option::kRequired};
  return {
      ClusterCommand("history", "List what was overwritten, dropped or deleted, by whom and when",
                     "upwell history ocean",
                     {{"NAME", "An array or a group, which may have been deleted (everything)"},
                      {"--json", "Print one line of JSON", Option::kFlag}},
                     ShowHistory),
      ClusterCommand(
          "revert", "Make an array or a group what it was, also after a delete",
          "upwell revert ocean --at 2027-01-08T09:00Z",
          {name,
           {"--at", "A time in UTC, or a version from `upwell history`", Option::kRequired},
           {"--dry-run", "Only say which moment that is", Option::kFlag}},
          RevertName),
      ClusterCommand(
          "keep-history", "Say for how long changes can be undone", "upwell keep-history ocean 7d",
          {name, {"TIME", "Such as 12h or 7d, or none", Option::kRequired}}, KeepHistoryOf),
      ClusterCommand("purge", "Free what only history holds of an array or a group, for good",
                     "upwell purge scratch/run-7", {{"NAME", "An array or a group, which may have been deleted"}, {"--all", "The history of everything", Option::kFlag}}, PurgeName),
  };
}

}  // namespace upwell
