#include "client/cluster/calls.h"

#include "base/sabotage.h"

namespace upwell {
namespace {

constexpr Duration kFirstProbePatience = 400ms;
constexpr int kMaxPatienceDoublings = 4;

}  // namespace

Status Silence(const ClusterMap::Node& node) {
  return Error(Code::kUnavailable, "node {} at {} does not answer", node.id(), node.address());
}

Task<bool> IsLost(Client& client, const ClusterMap::Node& node, int tries) {
  const NodeId id{node.id()};
  const auto is_gone = [&] {
    const auto map = client.view().map();
    const ClusterMap::Node* now = map->Find(id);
    return now == nullptr || now->member() != node.member() ||
           (IsRunning(node) && !IsRunning(*now) && !Sabotaged("wait-for-expelled"));
  };
  if (is_gone()) co_return true;
  client.FollowMap();
  if (IsRunning(node) && client.caller().HeardAt(node.address()) > Now() - kSilence) {
    co_await client.AwaitNews();
    co_return is_gone();
  }
  const Duration patience = kFirstProbePatience * (1 << std::min(tries / 2, kMaxPatienceDoublings));
  co_return !co_await client.Probe(id, patience) || is_gone();
}

Task<bool> IsDeposed(Client& client, const ClusterMap::Node& committer) {
  const auto deposed = [&] {
    const auto map = client.view().map();
    return map->committer() != nullptr && map->committer()->member() != committer.member();
  };
  for (const MonotonicTime until = Now() + kMapPollPeriod; !deposed() && Now() < until;)
    co_await client.AwaitNews();
  co_return deposed();
}

Task<Status> RefreshWithin(Client& client, Retry& retry) {
  if (client.FollowMap()) co_return Status();
  const std::optional<Status> outcome = co_await Within(retry.deadline(), client.RefreshMap());
  if (!outcome || outcome->ok()) co_return Status();
  if (!MayPass(outcome->code())) co_return *outcome;
  retry.NoteObstacle(*outcome);
  co_return Status();
}

Task<Status> RefuseOldCluster(Client& client) {
  std::ignore = co_await client.RefreshMap();
  if (!client.view().map()->is_too_old()) co_return Status();
  co_return Status(Code::kInvalidArgument,
                   "the cluster is too old for this client; upgrade its nodes");
}

}  // namespace upwell
