#include "cli/room_commands.h"

#include "base/status.h"
#include "cli/target.h"
#include "config/quantity.h"
#include "report/json.h"
#include "report/table.h"

namespace upwell {
namespace {

Json UsageAsJson(const RoomUsage& room) {
  return {{"name", room.name},
          {"stored_bytes", room.stored_bytes},
          {"live_bytes", room.live_bytes},
          {"history_bytes", room.history_bytes},
          {"snapshot_bytes", room.snapshot_bytes},
          {"unarchived_bytes", room.unarchived_bytes},
          {"snapshots", room.snapshots},
          {"charged_bytes", room.charged_bytes},
          {"quota_bytes", room.quota_bytes ? Json(*room.quota_bytes) : Json()}};
}

std::vector<std::string> UsageAsRow(const RoomUsage& room) {
  std::vector<std::string> holders;
  holders.reserve(room.snapshots.size());
  for (const auto& [user, bytes] : room.snapshots)
    holders.push_back(fmt::format("{} {}", user, FormatSize(bytes)));
  return {room.name.empty() ? "(all)" : room.name,
          FormatSize(room.stored_bytes),
          FormatSize(room.live_bytes),
          FormatSize(room.history_bytes),
          FormatSize(room.unarchived_bytes),
          room.quota_bytes ? fmt::format("{} of {}", FormatSize(room.charged_bytes),
                                         FormatSize(*room.quota_bytes))
                           : "-",
          holders.empty() ? "-" : fmt::to_string(fmt::join(holders, ", "))};
}

Status ShowUsage(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(whole, cluster.UsageOf(ValueOr(arguments, "group")));
  Json json = UsageAsJson(whole);
  json["parts"] = Json::array();
  Table table = {{"NAME", "STORED", "LIVE", "HISTORY", "UNARCHIVED", "QUOTA", "SNAPSHOTS"}};
  for (const RoomUsage& part : whole.parts) {
    json["parts"].push_back(UsageAsJson(part));
    table.push_back(UsageAsRow(part));
  }
  table.push_back(UsageAsRow(whole));
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

Status SetQuotaOf(const Cluster& cluster, const Arguments& arguments) {
  const std::string& name = arguments.at("name");
  if (arguments.at("size") == "none") return cluster.SetQuota(name, std::nullopt);
  UPWELL_LET(bytes, ParseSize(arguments.at("size")));
  UPWELL_TRY(cluster.SetQuota(name, bytes));
  if (cluster.List(name, nullptr, 0).code() == Code::kNotFound)
    fmt::print(stderr, "Nothing is named {:?} yet. The quota holds once something is.\n", name);
  return {};
}

}  // namespace

Command UsageCommand() {
  return ClusterCommand("usage", "Show who holds the room", "upwell usage research",
                        {{"GROUP", "Show the names directly in this one (those at the top)"},
                         {"--json", "Print one line of JSON", Option::kFlag}},
                        ShowUsage);
}

Command QuotaCommand() {
  return ClusterCommand(
      "quota", "Limit the room of a group or an array", "upwell quota research 20TB",
      {{"NAME", "A group or an array, which need not exist yet", Option::kRequired},
       {"SIZE", "Such as 20TB, or none", Option::kRequired}},
      SetQuotaOf);
}

}  // namespace upwell
