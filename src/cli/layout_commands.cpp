// layout add, layout ls and layout remove.
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/status.h"
#include "cli/commands.h"
#include "cli/target.h"
#include "config/quantity.h"
#include "report/json.h"
#include "report/table.h"

namespace upwell {
namespace {

// Dimensions that are not named get a length of one.
Result<std::vector<std::int64_t>> ParseChunks(const ArraySpec& spec, const std::string& text) {
  std::vector<std::int64_t> chunks(spec.dims.size(), 1);
  for (const std::string& part : std::vector<std::string>(absl::StrSplit(text, ','))) {
    const std::size_t equals = part.rfind('=');
    const auto dim = std::ranges::find(spec.dims, part.substr(0, equals));
    if (equals == std::string::npos || dim == spec.dims.end()) {
      return Error(Code::kInvalidArgument, "write DIM=LENGTH,... with dimensions out of {}",
                   spec.dims);
    }
    UPWELL_LET(length, ParseInteger(part.substr(equals + 1), 1, INT64_MAX));
    chunks[dim - spec.dims.begin()] = length;
  }
  return chunks;
}

template <typename Change>
Status WithChunks(const Cluster& cluster, const Arguments& arguments, Change change) {
  UPWELL_LET(array, cluster.OpenArray(arguments.at("name")));
  UPWELL_LET(chunks, Blame("--chunks", ParseChunks(array.info()->spec, arguments.at("chunks"))));
  return change(array, chunks);
}

Status Add(const Cluster& cluster, const Arguments& arguments) {
  return WithChunks(cluster, arguments, [&](const Array& array, const auto& chunks) {
    return array.AddLayout(chunks, !arguments.contains("background"));
  });
}

Status Remove(const Cluster& cluster, const Arguments& arguments) {
  return WithChunks(cluster, arguments, [&](const Array& array, const auto& chunks) -> Status {
    const bool dry = arguments.contains("dry_run");
    if (!dry) UPWELL_TRY(array.RemoveLayout(chunks));
    fmt::print("{} copy of {:?} in chunks of {}. The array keeps all of its cells.\n",
               dry ? "Would free any" : "Freed the", arguments.at("name"), chunks);
    return {};
  });
}

Status List(const Cluster& cluster, const Arguments& arguments) {
  UPWELL_LET(listing, cluster.List(ValueOr(arguments, "name")));
  Json json = Json::array();
  Table table = {{"ARRAY", "CHUNKS", "STATE", "STEPS BEHIND", "TROUBLE"}};
  for (const ArrayInfo& array : listing.arrays) {
    for (const LayoutInfo& layout : array.layouts) {
      json.push_back({{"name", array.spec.name},
                      {"chunks", layout.chunks},
                      {"built", layout.built},
                      {"steps_behind", layout.steps_behind},
                      {"trouble", layout.trouble}});
      std::vector<std::string> chunks;
      for (std::size_t dim = 0; dim < layout.chunks.size(); ++dim) {
        chunks.push_back(fmt::format("{}={}", array.spec.dims[dim], layout.chunks[dim]));
      }
      table.push_back({array.spec.name, fmt::to_string(fmt::join(chunks, ",")),
                       layout.built ? "built" : "building", std::to_string(layout.steps_behind),
                       layout.trouble});
    }
  }
  fmt::print("{}", arguments.contains("json") ? Dump(json) + "\n" : FormatTable(table));
  return {};
}

}  // namespace

std::vector<Command> LayoutCommands() {
  const Option name = {"NAME", "An array", Option::kRequired};
  const Option chunks = {"--chunks", "DIM=LENGTH,... Other dimensions get a length of 1",
                         Option::kRequired};
  return {
      {.name = "layout",
       .summary = "Keep an array in a second shape of chunks, which reads use when it is cheaper",
       .example = "upwell layout ls"},
      ClusterCommand("layout add", "Add a layout, and wait until the nodes have built it",
                     "upwell layout add ocean --chunks time=512,lat=16,lon=16",
                     {name, chunks, {"--background", "Do not wait", Option::kFlag}}, Add),
      ClusterCommand("layout ls", "List layouts, and how far behind each is", "upwell layout ls",
                     {{"NAME", "Only those of this array or group"},
                      {"--json", "Print one line of JSON", Option::kFlag}},
                     List),
      ClusterCommand("layout remove", "Remove a layout, and free its room",
                     "upwell layout remove ocean --chunks time=512,lat=16,lon=16",
                     {name, chunks, DryRunOption()}, Remove),
  };
}

}  // namespace upwell
