// What operators ask of a cluster.
#pragma once

#include "client/cluster/client.h"
#include "upwell/info.h"

namespace upwell {

struct AdminProgress {
  bool done = false;
  std::int64_t shards_left = 0;
  std::uint64_t archived =
      0;  // Changes whenever write-back has come nearer to what the work needs.
  MonotonicTime moved_at = kNever;  // When an answer first had that.
};

// Starts a flush, drain or rebalance, or asks how it is going, and answers within a few seconds.
// Call it with the same `request`, which it updates, until the work is done. Given the `last`
// answer, it fails with kUnavailable once write-back fails and has stood still for the client's
// timeout.
Task<Result<AdminProgress>> Administer(Client& client, pb::AdminRequest& request,
                                       AdminProgress last = {});

// Reaches every node that is up.
Task<Status> Evict(Client& client, bool disk);
Task<Result<ClusterStatus>> GetStatus(Client& client);

// Asks all nodes that the map shows as running, at once. Each has `limit` to answer.
template <typename M, typename Outcome = Result<Reply<typename M::Response>>>
Task<std::vector<Outcome>> AskAllNodes(Client& client, typename M::Request request,
                                       Duration limit) {
  const auto map = client.view().map();
  std::vector<Task<Outcome>> calls;
  for (const ClusterMap::Node& node : map->nodes()) {
    if (IsRunning(node))
      calls.push_back(client.caller().Call<M>(node.address(), request, Now() + limit));
  }
  co_return co_await WhenAll(std::move(calls));
}

}  // namespace upwell
