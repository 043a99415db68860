// What operators ask of a cluster.
#pragma once

#include "client/cluster/client.h"
#include "upwell/info.h"

namespace upwell {

struct AdminProgress {
  bool done = false;
  std::int64_t shards_left = 0;
};

// Starts a flush, drain or rebalance, or asks how it is going, and answers within a few seconds.
// Call it with the same `request`, which it updates, until the work is done.
Task<Result<AdminProgress>> Administer(Client& client, pb::AdminRequest& request);

// Reaches every node that is up.
Task<Status> Evict(Client& client, bool disk);
Task<Result<ClusterStatus>> GetStatus(Client& client);

}  // namespace upwell
