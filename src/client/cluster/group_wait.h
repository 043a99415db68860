// Has a node wait for a group's step, which spares each reader the listing of all its members.
#pragma once

#include <string>

#include "client/cluster/client.h"

namespace upwell {

// Gives true once the step is published. False means that only a listing can tell more: it is
// `until`, or the node cannot judge, or is too old to. An empty `dim` is the group's own.
Task<Result<bool>> AwaitGroupAtNodes(Client& client, std::string group, std::string dim,
                                     std::int64_t step, MonotonicTime until);

}  // namespace upwell
