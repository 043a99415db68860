// warm.
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "cli/commands.h"
#include "cli/step_ranges.h"
#include "cli/target.h"
#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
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

Result<Box> ParseBox(const Cluster& cluster, const ArrayInfo& array, const Arguments& arguments) {
  const ArraySpec& spec = array.spec;
  Box box;
  for (const std::int64_t extent : spec.shape) box.push_back({0, extent});
  const auto steps =
      ParseSteps(cluster, spec.name, spec.order, spec.shape[array.order_dim], arguments.at("time"));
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
    const auto range = ParseSteps(cluster, spec.name, limit.first, spec.shape[dim], limit.second);
    UPWELL_TRY(Blame("--region", range.status()));
    box[dim] = *range;
  }
  if (box.cell_count() == 0) return Error(Code::kInvalidArgument, "no step has those dates");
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

Task<Status> WarmWith(Client& client, ArrayId id, Box box, Tier tier) {
  const auto cluster = co_await GetStatus(client);
  UPWELL_CO_TRY(cluster);
  const auto array = co_await RefreshArray(client, id);
  UPWELL_CO_TRY(array);
  const Layout& layout = *(*array)->layout();

  const std::int64_t chunks = Cuts(layout, box).size();
  const double bytes = 1.0 * chunks * layout.chunk_bytes();
  const std::string place = tier == Tier::kMemory ? "memory" : "disk";
  const std::int64_t room_bytes = CounterOf(Totals(*cluster), place + "_cap_bytes_now");
  if (bytes > room_bytes) {
    co_return Error(Code::kLimitExceeded,
                    "that is {}, and the nodes have {} of {} in all; choose fewer steps, or a "
                    "--region",
                    FormatSize(bytes), FormatSize(room_bytes), place);
  }
  pb::WarmRequest request;
  request.set_array(Raw(id));
  Encode(box, request.mutable_box());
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

Status Warm(const Cluster& cluster, const Arguments& arguments) {
  const auto tier = ParseCacheTier(arguments.at("tier"));
  UPWELL_TRY(Blame("--tier", tier.status()));
  const auto array = cluster.OpenArray(arguments.at("name"));
  UPWELL_TRY(array);
  const auto box = ParseBox(cluster, *array->info(), arguments);
  UPWELL_TRY(box);
  return WithClient(arguments, [&](HostRuntime& /*runtime*/, Client& client) {
    return WarmWith(client, ArrayId{array->info()->id}, *box, *tier);
  });
}

}  // namespace

std::vector<Command> WarmCommands() {
  return {ClusterCommand(
      "warm", "Load some steps of an array ahead of a job",
      "upwell warm ocean --time 1200:1600 --region variable=0,lat=100:400 --tier disk",
      {{"NAME", "The array", Option::kRequired},
       {"--time", "A:B, for indices A to B-1 or dates A to B along its ordering dimension",
        Option::kRequired},
       {"--tier", "memory or disk", Option::kRequired},
       {"--region", "DIMENSION=A:B for other dimensions, with commas (all of each)"}},
      Warm)};
}

}  // namespace upwell
