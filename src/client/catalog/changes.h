// Finds the cells that were written since some version. See `Cluster::WrittenSince`.
#pragma once

#include "client/cluster/client.h"
#include "upwell/changes.h"

namespace upwell {

Task<Result<LogPlace>> FindLogPlace(Client& client);

// `snapshot` names one that has the arrays, or is empty.
Task<Result<WrittenBoxes>> FindWritten(Client& client, Version since,
                                       std::vector<std::uint64_t> arrays, std::string snapshot);

}  // namespace upwell
