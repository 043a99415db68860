// Keeps a node's caches in step with the catalog and with the shards that it owns.
#pragma once

#include "node/log_view.h"
#include "node/options.h"
#include "tiers/tier_manager.h"

namespace upwell {

// Frees the copies of what was dropped, and loads the index of each shard that the node owns.
Task<> TidyCaches(const LogView& log, const NodeOptions& options, TierManager& tiers);

}  // namespace upwell
