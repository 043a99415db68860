// ls, info, delete and snapshots.
#include "base/status.h"
#include "cli/commands.h"
#include "cli/target.h"
#include "config/quantity.h"
#include "report/json.h"
#include "report/table.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxAttributeShownBytes = 200;

template <typename Items>
std::string Joined(const Items& items, std::string_view separator) {
  return items.empty() ? "-" : fmt::to_string(fmt::join(items, separator));
}

// Before compression, and whether or not the cells were written.
std::string SizeOf(const std::vector<std::int64_t>& shape, std::int64_t cell_bytes) {
  double bytes = cell_bytes;
  for (const std::int64_t extent : shape) bytes *= extent;
  return FormatSize(bytes);
}

std::string LatestOf(const ArrayInfo& array) {
  return array.latest ? std::to_string(*array.latest) : "-";
}

Json ToJson(const ArrayInfo& array) {
  const ArraySpec& spec = array.spec;
  Json dropped = Json::array();
  for (const Range& steps : array.dropped) dropped.push_back({steps.start, steps.stop});
  return {{"name", spec.name},
          {"dtype", spec.dtype},
          {"shape", spec.shape},
          {"chunks", spec.chunks},
          {"dims", spec.dims},
          {"order", spec.order},
          {"partition", spec.partition},
          {"codec", spec.codec},
          {"latest", array.latest ? Json(*array.latest) : Json()},
          {"dropped", dropped},
          {"attributes", spec.attributes}};
}

Table Describe(const ArrayInfo& array) {
  const ArraySpec& spec = array.spec;
  std::vector<std::string> dropped;
  for (const Range& steps : array.dropped) {
    dropped.push_back(fmt::format("{}:{}", steps.start, steps.stop));
  }
  return {{"Array", spec.name},
          {"Type", spec.dtype},
          {"Dimensions", Joined(spec.dims, ", ")},
          {"Shape", Joined(spec.shape, " x ") + ", " + SizeOf(spec.shape, array.cell_bytes)},
          {"Chunks", Joined(spec.chunks, " x ") + ", " + SizeOf(spec.chunks, array.cell_bytes)},
          {"Ordered by", spec.order},
          {"Partitioned by", Joined(spec.partition, ", ")},
          {"Codec", spec.codec},
          {"Latest step", LatestOf(array)},
          {"Dropped steps", Joined(dropped, ", ")}};
}

Status List(const Cluster& cluster, const Arguments& arguments) {
  const std::string below = ValueOr(arguments, "group");
  const auto listing = cluster.List(below);
  UPWELL_TRY(listing);
  const auto hidden = [&](const std::string& name) {
    return !arguments.contains("all") &&
           ("/" + name.substr(below.size())).find("/.") != std::string::npos;
  };
  Json json = {{"arrays", Json::array()}, {"groups", Json::array()}};
  Table table = {{"NAME", "TYPE", "SHAPE", "SIZE", "LATEST"}};
  for (const auto& [name, attributes] : listing->groups) {
    if (name.empty() || hidden(name)) continue;
    json["groups"].push_back(name);
    table.push_back({name + "/", "group"});
  }
  for (const ArrayInfo& array : listing->arrays) {
    const ArraySpec& spec = array.spec;
    if (hidden(spec.name)) continue;
    json["arrays"].push_back(ToJson(array));
    table.push_back({spec.name, spec.dtype, Joined(spec.shape, "x"),
                     SizeOf(spec.shape, array.cell_bytes), LatestOf(array)});
  }
  std::sort(table.begin() + 1, table.end());
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

Status Info(const Cluster& cluster, const Arguments& arguments) {
  const std::string& name = arguments.at("name");
  const auto listing = cluster.List(name);
  UPWELL_TRY(listing);
  Json json = {{"name", name}, {"arrays", listing->arrays.size()}};
  Table table = {{"Group", name}, {"Holds", Count(listing->arrays.size(), "array")}};
  Attributes attributes;
  if (const auto group = listing->groups.find(name); group != listing->groups.end()) {
    json["attributes"] = attributes = group->second;
  } else if (listing->arrays.size() == 1 && listing->arrays.front().spec.name == name) {
    json = ToJson(listing->arrays.front());
    table = Describe(listing->arrays.front());
    attributes = listing->arrays.front().spec.attributes;
  }
  for (const auto& [key, value] : attributes) {
    if (key.starts_with("upwell:")) continue;  // The Python package's own notes.
    const bool cut = value.size() > kMaxAttributeShownBytes;
    table.push_back({":" + key, value.substr(0, kMaxAttributeShownBytes) + (cut ? "..." : "")});
  }
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

Status Delete(const Cluster& cluster, const Arguments& arguments) {
  const std::string& name = arguments.at("name");
  if (name.empty()) return Error(Code::kInvalidArgument, "NAME is empty");
  const auto listing = cluster.List(name);
  UPWELL_TRY(listing);
  if (listing->groups.contains(name) && !listing->arrays.empty() &&
      !arguments.contains("recursive")) {
    return Error(Code::kInvalidArgument, "{:?} is a group of {}; add --recursive to delete them",
                 name, Count(listing->arrays.size(), "array"));
  }
  return cluster.Commit({.edits = {edit::Remove{name}}});
}

Status Take(const Cluster& cluster, const std::string& name, const std::string& subject) {
  if (name.empty()) return Error(Code::kInvalidArgument, "--take: the name is empty");
  const auto listing = cluster.List(subject);
  UPWELL_TRY(listing);
  const bool one_array = !listing->arrays.empty() && listing->arrays.front().spec.name == subject;
  return one_array ? cluster.TakeSnapshot(listing->arrays.front().id, "", name).status()
                   : cluster.TakeSnapshot(0, subject, name).status();
}

Status Snapshots(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.contains("of") && !arguments.contains("take")) {
    return Error(Code::kInvalidArgument, "--of goes with --take");
  }
  if (arguments.contains("take")) {
    UPWELL_TRY(Take(cluster, arguments.at("take"), ValueOr(arguments, "of")));
  }
  if (arguments.contains("release")) {
    const auto snapshot = cluster.OpenSnapshot(arguments.at("release"));
    UPWELL_TRY(snapshot);
    UPWELL_TRY(snapshot->Release());
  }
  const auto snapshots = cluster.ListSnapshots();
  UPWELL_TRY(snapshots);
  Json json = Json::array();
  Table table = {{"NAME", "VERSION", "ENDS"}};
  for (const SnapshotInfo& snapshot : *snapshots) {
    json.push_back(
        {{"name", snapshot.name}, {"version", snapshot.version}, {"lasting", snapshot.lasting}});
    table.push_back({snapshot.name, std::to_string(snapshot.version),
                     snapshot.lasting ? "when released" : "with its reader"});
  }
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

}  // namespace

std::vector<Command> CatalogCommands() {
  const Option name = {"NAME", "An array or a group", Option::kRequired};
  const Option json = {"--json", "Print one line of JSON", Option::kFlag};
  return {
      ClusterCommand("ls", "List arrays and groups", "upwell ls forecasts",
                     {{"GROUP", "List only this, and all below it"},
                      {"--all", "Include names that start with a dot, such as unfinished imports",
                       Option::kFlag},
                      json},
                     List),
      ClusterCommand("info", "Describe an array or a group", "upwell info ocean", {name, json},
                     Info),
      ClusterCommand("delete", "Delete an array or a group. Snapshots keep what they hold",
                     "upwell delete scratch/run-7",
                     {name, {"--recursive", "Delete a group with its arrays", Option::kFlag}},
                     Delete),
      ClusterCommand("snapshots", "List snapshots, after taking or releasing one if asked",
                     "upwell snapshots --take before-rerun --of ocean",
                     {{"--take", "Take a lasting snapshot under this name"},
                      {"--of", "The array or group that it holds (everything)"},
                      {"--release", "Release this snapshot, and free what only it holds"},
                      json},
                     Snapshots),
  };
}

}  // namespace upwell
