// Finds which steps of an array lie in which tier.
#pragma once

#include <vector>

#include "client/cluster/client.h"
#include "upwell/info.h"

namespace upwell {

struct TierMap {
  // Counts only the copies on each chunk's owner.
  struct Bin {
    std::int64_t start = 0;  // Along the ordering dimension.
    std::int64_t stop = 0;
    double chunks = 0;  // Written or not.
    std::int64_t in_memory = 0;
    std::int64_t on_disk = 0;  // And not in memory.
    bool dropped = false;
  };

  std::vector<Bin> bins;
  int silent_nodes = 0;
};

// Cuts the ordering dimension into at most `max_bins`, at chunk edges.
Task<Result<TierMap>> MapTiers(Client& client, const ArrayInfo& array, int max_bins);

}  // namespace upwell
