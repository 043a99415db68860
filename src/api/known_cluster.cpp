// Lets a connection go on from what another has learned of its cluster.
#include <algorithm>
#include <set>

#include "api/cluster_state.h"
#include "client/cluster/metadata.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// They travel with each of dask's tasks.
constexpr std::size_t kMaxKnownNodes = 8;
constexpr Duration kVerdictPatience = 4s;

// In different racks and on different machines, as far as there are such.
std::vector<std::string> SpreadAddresses(const ClusterMap& map) {
  std::vector<std::string> addresses;
  const auto add_one_for_each = [&](auto place_of) {
    std::set<std::string> places;
    for (const ClusterMap::Node& node : map.nodes()) {
      if (addresses.size() == kMaxKnownNodes) return;
      if (!IsRunning(node) || !places.insert(place_of(node)).second) continue;
      if (std::ranges::count(addresses, node.address()) == 0) addresses.push_back(node.address());
    }
  };
  add_one_for_each([](const ClusterMap::Node& node) { return node.rack(); });
  add_one_for_each([](const ClusterMap::Node& node) { return node.machine(); });
  add_one_for_each([](const ClusterMap::Node& node) { return node.address(); });
  return addresses;
}

// Only nodes know which eras began from a backup, so one is greeted as the earlier connection
// would.
Task<Status> AskWhetherSameCluster(Client& client, ClusterIdentity earlier) {
  CallerOptions options;
  options.token = client.options().token;
  options.client = client.options().name;
  options.cluster = [earlier] { return earlier; };
  Caller caller(client.runtime(), std::move(options));
  const std::shared_ptr<const ClusterMap> map = client.view().map();
  const pb::MapRequest request;
  Status verdict(Code::kUnavailable, "no node answered");
  for (const ClusterMap::Node& node : map->nodes()) {
    if (!IsRunning(node)) continue;
    const auto reply =
        co_await caller.Call<MapMethod>(node.address(), request, Now() + kVerdictPatience);
    verdict = reply.status();
    if (verdict.code() != Code::kUnavailable) break;
  }
  if (verdict.code() == Code::kOtherCluster)
    co_return Status(Code::kUnavailable, verdict.message());
  co_return verdict;
}

// Any node may lag, but a listing passes a barrier.
Task<Status> CheckLogHasReached(Client& client, Version position) {
  const auto listing = co_await List(client, "", std::nullopt, 0);
  if (!listing.ok()) co_return listing.status();
  if (client.view().catalog_position() < position)
    co_return Status(Code::kUnavailable, std::string(kClusterWentBack));
  co_return Status();
}

}  // namespace

KnownCluster Cluster::Known() const {
  const ClusterView& view = state_->pool->view();
  const std::shared_ptr<const ClusterMap> map = view.map();
  const ClusterIdentity identity = map->identity();
  return {.id = identity.id,
          .life = identity.life,
          .era = identity.era,
          .position = Raw(view.catalog_position()),
          .nodes = SpreadAddresses(*map)};
}

Status Cluster::CheckIsStill(const KnownCluster& earlier) const {
  const ClusterView& view = state_->pool->view();
  const ClusterIdentity now = view.map()->identity();
  if (now.id != earlier.id || now.life != earlier.life) {
    const ClusterIdentity then{earlier.id, earlier.life, earlier.era};
    UPWELL_TRY(state_->Run(AskWhetherSameCluster, then));
  }
  const Version position{earlier.position};
  if (view.catalog_position() >= position) return {};
  return state_->Run(CheckLogHasReached, position);
}

}  // namespace upwell
