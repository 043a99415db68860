// Lists moments, and says how long they are kept. See the calls of the same names in
// upwell/upwell.h.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "client/cluster/client.h"
#include "upwell/info.h"

namespace upwell {

// With `first_since`, it gives only the first moment since then, if there is one.
Task<Result<std::vector<MomentInfo>>> ListHistory(
    Client& client, std::string name,
    std::optional<std::chrono::system_clock::time_point> first_since = {});

Task<Status> KeepHistory(Client& client, std::string name, std::chrono::microseconds time,
                         bool* in_doubt = nullptr);
// "" purges everything.
Task<Status> PurgeHistory(Client& client, std::string name, bool* in_doubt = nullptr);

}  // namespace upwell
