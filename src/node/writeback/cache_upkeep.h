// Keeps a node's caches in step with the catalog and with the shards that it owns.
#pragma once

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "tiers/tier_manager.h"

namespace upwell {

// Frees the copies of what was dropped, loads the index of each shard that the node owns, and keeps
// the disk's index pages to those of the newest roots.
Task<> TidyCaches(const LogView& log, const NodeOptions& options, TierManager& tiers);

}  // namespace upwell
