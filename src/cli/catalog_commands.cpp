// ls, info and snapshots.
#include "base/status.h"
#include "cli/commands.h"
#include "cli/declared_text.h"
#include "cli/moment_option.h"
#include "cli/room_commands.h"
#include "cli/target.h"
#include "cli/value_text.h"
#include "client/catalog/admin.h"
#include "config/quantity.h"
#include "log/state/catalog_rules.h"
#include "node/operator/inspect_methods.h"
#include "report/json.h"
#include "report/table.h"
#include "wire/usage_methods.h"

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

struct Stored {
  std::map<std::uint64_t, std::int64_t> bytes;  // By array.
  bool whole = false;  // Otherwise a node did not answer, or ran out of time.

  std::string Text(std::int64_t size) const { return (whole ? "" : ">= ") + FormatSize(size); }
};

Task<Status> AskSizes(Client& client, const pb::SizesRequest& request, Stored& stored) {
  UPWELL_CO_TRY(co_await client.Connect());
  std::int64_t shards = 0;
  for (const auto& reply :
       co_await AskAllNodes<SizesMethod>(client, request, kLongestCounting + 1s)) {
    if (!reply.ok() || reply->message.bytes_size() != request.arrays_size()) continue;
    shards += reply->message.whole_shards();
    for (int i = 0; i < request.arrays_size(); ++i) {
      stored.bytes[request.arrays(i)] += reply->message.bytes(i);
    }
  }
  stored.whole = std::cmp_greater_equal(shards, client.view().map()->shard_count());
  co_return Status();
}

// A listing is worth having without its sizes, so a failure only leaves them incomplete.
Stored StoredSizesOf(const Listing& listing, const Arguments& arguments) {
  Stored stored;
  pb::SizesRequest request;
  for (const ArrayInfo& array : listing.arrays) {
    request.add_arrays(array.id);
    stored.bytes[array.id] = 0;
  }
  std::ignore = WithClient(arguments, [&](HostRuntime& /*runtime*/, Client& client) {
    return AskSizes(client, request, stored);
  });
  return stored;
}

std::string RunsOf(const std::vector<Range>& runs) {
  std::vector<std::string> texts;
  texts.reserve(runs.size());
  for (const Range& steps : runs) texts.push_back(fmt::format("{}:{}", steps.start, steps.stop));
  return Joined(texts, ", ");
}

Json ToJson(const ArrayInfo& array, const Stored& stored) {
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
          {"keep_bits", spec.keep_bits ? Json(*spec.keep_bits) : Json()},
          {"fill_value", FormatFill(spec)},
          {"stored_bytes", stored.whole ? Json(stored.bytes.at(array.id)) : Json()},
          {"source", array.source ? Json(array.source->path) : Json()},
          {"retained_steps", array.retained_steps ? Json(*array.retained_steps) : Json()},
          {"latest", array.latest ? Json(*array.latest) : Json()},
          {"dropped", dropped},
          {"attributes", spec.attributes}};
}

Table Describe(const ArrayInfo& array, const Stored& stored) {
  const ArraySpec& spec = array.spec;
  Table table{
      {"Array", spec.name},
      {"Type", spec.dtype},
      {"Dimensions", Joined(spec.dims, ", ")},
      {"Shape", Joined(spec.shape, " x ") + ", " + SizeOf(spec.shape, array.cell_bytes)},
      {"Chunks", Joined(spec.chunks, " x ") + ", " + SizeOf(spec.chunks, array.cell_bytes)},
      {"Ordered by", spec.order},
      {"Partitioned by", Joined(spec.partition, ", ")},
      {"Codec", spec.codec},
      {"Fill value", FormatFill(spec)},
      {"Stored", stored.Text(stored.bytes.at(array.id))},
      {"Published steps", RunsOf(array.published)},
      {"Latest step", LatestOf(array)},
      {"Dropped steps", RunsOf(array.dropped)},
      {"Retains", array.retained_steps ? Count(*array.retained_steps, "step") : "all steps"}};
  if (array.has_own_window) table.back().back() += ", whatever its group does";
  if (spec.keep_bits) table.push_back({"Rounded to", Count(*spec.keep_bits, "bit")});
  if (array.source) table.push_back({"Attached from", array.source->path});
  return table;
}

Status List(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(listing, cluster.List(ValueOr(arguments, "group")));
  const std::string& below = listing.name;
  const auto hidden = [&](const std::string& name) {
    return !arguments.contains("all") &&
           ("/" + name.substr(below.size())).find("/.") != std::string::npos;
  };
  Json json = {{"arrays", Json::array()}, {"groups", Json::array()}};
  Table table = {{"NAME", "TYPE", "SHAPE", "SIZE", "STORED", "LATEST"}};
  const Stored stored = StoredSizesOf(listing, arguments);
  std::map<std::string, std::int64_t> group_bytes;
  for (const ArrayInfo& array : listing.arrays) {
    for (std::string group = ParentOf(array.spec.name); !group.empty(); group = ParentOf(group)) {
      group_bytes[group] += stored.bytes.at(array.id);
    }
  }
  for (const auto& [name, attributes] : listing.groups) {
    if (name.empty() || hidden(name)) continue;
    json["groups"].push_back(name);
    table.push_back({name + "/", "group", "", "", stored.Text(group_bytes[name])});
  }
  for (const ArrayInfo& array : listing.arrays) {
    const ArraySpec& spec = array.spec;
    if (hidden(spec.name)) continue;
    json["arrays"].push_back(ToJson(array, stored));
    table.push_back({spec.name, spec.dtype, Joined(spec.shape, "x"),
                     SizeOf(spec.shape, array.cell_bytes), stored.Text(stored.bytes.at(array.id)),
                     LatestOf(array)});
  }
  std::sort(table.begin() + 1, table.end());
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

Status Info(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(listing, cluster.List(arguments.at("name")));
  const std::string& name = listing.name;
  Json json = {{"name", name}, {"arrays", listing.arrays.size()}};
  Table table = {{"Group", name}, {"Holds", Count(listing.arrays.size(), "array")}};
  Attributes attributes;
  const Stored stored = StoredSizesOf(listing, arguments);
  if (const auto group = listing.groups.find(name); group != listing.groups.end()) {
    json["attributes"] = attributes = group->second;
    std::int64_t bytes = 0;
    for (const auto& [id, size] : stored.bytes) bytes += size;
    json["stored_bytes"] = stored.whole ? Json(bytes) : Json();
    table.push_back({"Stored", stored.Text(bytes)});
    AddDeclarations(listing, json, table);
    if (const auto steps = GroupSteps::Of(listing); steps.ok()) {
      json["latest"] = steps->latest() ? Json(*steps->latest()) : Json();
      table.push_back({"Steps", fmt::format("{} along {}", steps->length(), steps->dim())});
      table.push_back({"Published steps", RunsOf(steps->published())});
    }
  } else if (listing.arrays.size() == 1 && listing.arrays.front().spec.name == name) {
    json = ToJson(listing.arrays.front(), stored);
    table = Describe(listing.arrays.front(), stored);
    attributes = listing.arrays.front().spec.attributes;
  }
  for (const auto& [key, packed] : attributes) {
    if (key.starts_with("upwell:")) continue;  // The Python package's own notes.
    const std::string value = FormatAttribute(packed);
    const bool cut = value.size() > kMaxAttributeShownBytes;
    table.push_back({":" + key, value.substr(0, kMaxAttributeShownBytes) + (cut ? "..." : "")});
  }
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

Status Take(const Cluster& cluster, const std::string& name, const std::string& subject) {
  if (name.empty()) return Error(Code::kInvalidArgument, "--take: the name is empty");
  UPWELL_LET(listing, cluster.List(subject));
  const bool one_array =
      !listing.arrays.empty() && listing.arrays.front().spec.name == listing.name;
  return one_array ? cluster.TakeSnapshot(listing.arrays.front().id, "", name).status()
                   : cluster.TakeSnapshot(0, subject, name).status();
}

Status Snapshots(const Cluster& cluster, const Arguments& arguments) {
  if (arguments.contains("of") && !arguments.contains("take")) {
    return Error(Code::kInvalidArgument, "--of goes with --take");
  }
  if (arguments.contains("take") && !arguments.contains("dry_run")) {
    UPWELL_TRY(Take(cluster, arguments.at("take"), ValueOr(arguments, "of")));
  }
  if (arguments.contains("release")) {
    UPWELL_LET(snapshot, cluster.OpenSnapshot(arguments.at("release")));
    UPWELL_LET(held, cluster.List("", &snapshot));
    if (!arguments.contains("dry_run")) UPWELL_TRY(snapshot.Release());
    fmt::print(stderr, "{} {:?}, and free{} what only it held of {}.\n",
               arguments.contains("dry_run") ? "Would release" : "Released", snapshot.name(),
               arguments.contains("dry_run") ? "" : "d", Count(held.arrays.size(), "array"));
  }
  UPWELL_LET(snapshots, cluster.ListSnapshots());
  Json json = Json::array();
  Table table = {{"NAME", "VERSION", "USER", "TAKEN", "ENDS"}};
  for (const SnapshotInfo& snapshot : snapshots) {
    const std::string time = snapshot.time ? FormatUtc(*snapshot.time) : "-";
    json.push_back({{"name", snapshot.name},
                    {"version", snapshot.version},
                    {"lasting", snapshot.lasting},
                    {"user", snapshot.user},
                    {"time", snapshot.time ? Json(time) : Json()}});
    table.push_back({snapshot.name, std::to_string(snapshot.version), snapshot.user, time,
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
      ClusterCommand("snapshots", "List snapshots, after taking or releasing one if asked",
                     "upwell snapshots --take before-rerun --of ocean",
                     {{"--take", "Take a lasting snapshot under this name"},
                      {"--of", "The array or group that it holds (everything)"},
                      {"--release", "Release this snapshot, and free what only it holds"},
                      DryRunOption(),
                      json},
                     Snapshots),
      UsageCommand(),
      QuotaCommand(),
  };
}

}  // namespace upwell
