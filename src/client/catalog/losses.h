// Asks the owners of all shards what cannot be read, and applies an operator's remedy.
#pragma once

#include <vector>

#include "client/cluster/client.h"
#include "upwell/info.h"

namespace upwell {

// Gives what cannot be read after the action, in order of array and cells. Takes as long as it
// needs, while the owners answer. One shard's failure does not keep the action from the others.
Task<Result<std::vector<Loss>>> FindLosses(Client& client, LossAction action);

}  // namespace upwell
