// warm.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/target.h"
#include "client/admin.h"
#include "client/metadata.h"
#include "config/quantity.h"
#include "config/settings.h"
#include "grid/cuts.h"
#include "log/encoding.h"
#include "node/operator/inspect_methods.h"
#include "report/health.h"
#include "report/progress.h"

namespace upwell {
namespace {

// One answer may wait for several loads from a slow archive.
constexpr Duration kCallTimeout = 120s;

// "A:B" with either end left out, or one index.
Result<Range> ParseRange(const std::string& text, std::int64_t extent) {
  const std::vector<std::string> ends = absl::StrSplit(text, absl::MaxSplits(':', 1));
  const bool single = ends.size() == 1;
  const auto start = ParseInteger(ends[0].empty() && !single ? "0" : ends[0], 0, extent - 1);
  UPWELL_TRY(start);
  if (single) return Range{*start, *start + 1};
  if (ends[1].empty()) return Range{*start, extent};
  const auto stop = ParseInteger(ends[1], *start + 1, extent);
  UPWELL_TRY(stop);
  return Range{*start, *stop};
}

Result<Box> ParseBox(const ArrayInfo& array, const Arguments& arguments) {
  const ArraySpec& spec = array.spec;
  Box box;
  for (const std::int64_t extent : spec.shape) box.push_back({0, extent});
  const auto steps = ParseRange(arguments.at("time"), spec.shape[array.order_dim]);
  UPWELL_TRY(Blame("--time", steps.status()));
  box[array.order_dim] = *steps;
  const std::string region = ValueOr(arguments, "region");
  for (const auto part : absl::StrSplit(region, ',', absl::SkipWhitespace())) {
    std::pair<std::string, std::string> limit = absl::StrSplit(part, absl::MaxSplits('=', 1));
    absl::StripAsciiWhitespace(&limit.first);
    const int dim = std::ranges::find(spec.dims, limit.first) - spec.dims.begin();
    if (dim == box.rank()) {
      return Error(Code::kInvalidArgument, "--region: {:?} is none of the dimensions {:?}",
                   limit.first, fmt::join(spec.dims, ", "));
    }
    const auto range = ParseRange(limit.second, spec.shape[dim]);
    UPWELL_TRY(Blame("--region", range.status()));
    box[dim] = *range;
  }
  return box;
}

// Takes every node through all the chunks, and gives how many their owners found warm.
Task<Result<std::int64_t>> Pass(Client& client, const ClusterStatus& cluster,
                                const pb::WarmRequest& request, std::int64_t chunks) {
  const Progress progress;
  std::int64_t warm = 0;
  const auto drive = [&](std::size_t i) -> Task<Status> {
    const NodeStatus& node = cluster.nodes[i];
    for (pb::WarmRequest own = request; node.shards_owned > 0 && own.first() < chunks;) {
      const auto reply =
          co_await client.caller().Call<WarmMethod>(node.address, own, Now() + kCallTimeout);
      UPWELL_CO_TRY(Blame(fmt::format("node {}", node.id), reply.status()));
      own.set_first(reply->message.next());
      warm += reply->message.warm();
      progress.Show(request.only_count() ? "checking" : "warming", warm, chunks);
    }
    co_return Status();
  };
  UPWELL_CO_TRY(co_await ForEach(cluster.nodes.size(), cluster.nodes.size(), drive));
  co_return warm;
}

Task<Status> WarmWith(Client& client, const Arguments& arguments, Tier tier) {
  const auto cluster = co_await GetStatus(client);
  UPWELL_CO_TRY(cluster);
  const std::string& name = arguments.at("name");
  pb::DescribeRequest describe;
  describe.set_name(name);
  const auto description = co_await Describe(client, describe);
  UPWELL_CO_TRY(description);
  const Catalog& catalog = description->catalog;
  if (!catalog.names.contains(name))
    co_return Error(Code::kNotFound, "no array is called {:?}", name);
  const auto array = catalog.Find(catalog.names.at(name));
  const auto box = ParseBox(InfoOf(*array), arguments);
  UPWELL_CO_TRY(box);

  const std::int64_t chunks = Cuts(*array->layout, *box).size();
  const double bytes = 1.0 * chunks * array->layout->chunk_bytes();
  const std::string place = tier == Tier::kMemory ? "memory" : "disk";
  const std::int64_t room_bytes = CounterOf(Totals(*cluster), place + "_cap_bytes_now");
  if (bytes > room_bytes) {
    co_return Error(Code::kLimitExceeded,
                    "that is {}, and the nodes have {} of {} in all; choose fewer steps, or a "
                    "--region",
                    FormatSize(bytes), FormatSize(room_bytes), place);
  }
  pb::WarmRequest request;
  request.set_array(Raw(array->id()));
  Encode(*box, request.mutable_box());
  request.set_to_memory(tier == Tier::kMemory);
  UPWELL_CO_TRY(co_await Pass(client, *cluster, request, chunks));
  request.set_only_count(true);  // Later chunks may have pushed earlier ones out.
  const auto warm = co_await Pass(client, *cluster, request, chunks);
  UPWELL_CO_TRY(warm);
  if (*warm < chunks) {
    co_return Error(Code::kNoSpace,
                    "only {} of {} stayed in {}: a node lacks room, or shards are moving; choose "
                    "fewer steps, or try again",
                    *warm, Count(chunks, "chunk"), place);
  }
  fmt::print("Warmed {} ({}) to {}.\n", Count(chunks, "chunk"), FormatSize(bytes), place);
  co_return Status();
}

Status Warm(const Arguments& arguments) {
  const auto tier = ParseCacheTier(arguments.at("tier"));
  UPWELL_TRY(Blame("--tier", tier.status()));
  return WithClient(arguments, [&](HostRuntime& /*runtime*/, Client& client) {
    return WarmWith(client, arguments, *tier);
  });
}

}  // namespace

std::vector<Command> WarmCommands() {
  return {
      {"warm", "Load some steps of an array ahead of a job",
       "upwell warm ocean --time 1200:1600 --region variable=0,lat=100:400 --tier disk",
       WithTargetOptions(
           {{"NAME", "The array", Option::kRequired},
            {"--time", "A:B, for indices A to B-1 along its ordering dimension", Option::kRequired},
            {"--tier", "memory or disk", Option::kRequired},
            {"--region", "DIMENSION=A:B for other dimensions, with commas (all of each)"}}),
       Warm}};
}

}  // namespace upwell
