// Asks how much room names hold, and sets their quotas.
#pragma once

#include "client/cluster/client.h"
#include "upwell/usage.h"

namespace upwell {

// Every shard counts exactly once. Fails with kUnavailable if that takes longer than the timeout.
Task<Result<RoomUsage>> GetUsage(Client& client, std::string name);

// For the committer: the `charged_bytes` of the names that have a quota. It makes one try.
struct ChargedRoom {
  std::map<std::string, RoomUsage> by_name;
  Status shortfall;  // Why some shards are left out, if they are.
};
Task<ChargedRoom> MeasureQuotas(Client& client);

// Nothing ends the quota.
Task<Status> SetQuota(Client& client, std::string name, std::optional<std::int64_t> bytes,
                      bool* in_doubt = nullptr);

}  // namespace upwell
