// What `recover` and `up --from` share: filling a new etcd from the archive or a backup.
#pragma once

#include "config/node_setup.h"
#include "recovery/recovery.h"

namespace upwell {

// Waits for a new etcd to answer, and fails if it holds a log.
Task<Status> AwaitEmptyLog(LogStore& log);

// Heeds the arguments "from", "at", "take_over" and "allow_missing". Gives lines for the operator.
Task<Result<std::string>> SeedLog(HostRuntime& runtime, const NodeSetup& setup,
                                  const Arguments& arguments, RecoveredNodes nodes);

// Call once the seeded etcd is sure to be kept. Until then a copy from a backup can be made again.
// A failure does no harm, since the cluster's first pulse has the same effect.
Task<Status> EndSeeding(HostRuntime& runtime, const NodeSetup& setup);

}  // namespace upwell
