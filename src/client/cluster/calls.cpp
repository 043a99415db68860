#include "client/cluster/calls.h"

namespace upwell {
namespace {

constexpr Duration kFirstProbePatience = 400ms;
constexpr int kMaxPatienceDoublings = 4;

}  // namespace

Status Silence(const ClusterMap::Node& node) {
  return Error(Code::kUnavailable, "node {} at {} does not answer", node.id(), node.address());
}

Task<bool> IsLost(Client& client, const ClusterMap::Node& node, int tries) {
  client.StartRefresh();
  const NodeId id{node.id()};
  const Duration patience = kFirstProbePatience * (1 << std::min(tries / 2, kMaxPatienceDoublings));
  if (!co_await client.Probe(id, patience)) co_return true;
  const auto map = client.view().map();
  const ClusterMap::Node* now = map->Find(id);
  co_return now == nullptr || now->member() != node.member() ||
      (IsRunning(node) && !IsRunning(*now));
}

Task<bool> IsDeposed(Client& client, const ClusterMap::Node& committer) {
  std::ignore = co_await client.RefreshMap();
  const auto map = client.view().map();
  co_return map->committer() != nullptr && map->committer()->member() != committer.member();
}

Task<Status> RefreshWithin(Client& client, Retry& retry) {
  const std::optional<Status> outcome = co_await Within(retry.deadline(), client.RefreshMap());
  if (!outcome || outcome->ok()) co_return Status();
  if (!MayPass(outcome->code())) co_return *outcome;
  retry.NoteObstacle(*outcome);
  co_return Status();
}

}  // namespace upwell
