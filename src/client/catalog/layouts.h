// Adds and removes an array's second layouts.
#pragma once

#include <vector>

#include "client/cluster/client.h"

namespace upwell {

// Starts the layout, or finds that the array has it. The nodes then build it.
Task<Status> AddLayout(Client& client, ArrayId array, std::vector<std::int64_t> chunks,
                       bool* in_doubt = nullptr);
// Returns once the steps that the array had when the layout was added have been copied. Fails with
// kDataLoss if some of them cannot be read.
Task<Status> AwaitLayout(Client& client, ArrayId array, std::vector<std::int64_t> chunks);
Task<Status> RemoveLayout(Client& client, ArrayId array, std::vector<std::int64_t> chunks,
                          bool* in_doubt = nullptr);

}  // namespace upwell
