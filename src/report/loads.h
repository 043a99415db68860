// Who loads the cluster, and who waits.
#pragma once

#include <vector>

#include "report/table.h"
#include "upwell/info.h"

namespace upwell {

// Summed over the nodes. The busiest user comes first, and each is followed by its busiest clients.
std::vector<ClientLoad> SumLoads(const ClusterStatus& status);

// The first of those. Empty if nobody is reading or writing.
Table LoadTable(const ClusterStatus& status);

}  // namespace upwell
