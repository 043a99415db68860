// Says what edits would free, by putting a copy of the catalog through the log's own rules.
#pragma once

#include <string>
#include <vector>

#include "client/cluster/client.h"
#include "upwell/info.h"
#include "upwell/transaction.h"

namespace upwell {

// See `Cluster::WouldFree`.
Task<Result<std::vector<Freed>>> WouldFree(Client& client, std::string name,
                                           const std::vector<Edit>& edits);

}  // namespace upwell
