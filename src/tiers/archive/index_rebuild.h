// Makes a shard's index anew from its packs, after both copies of some pages were lost.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tiers/archive/archive_index.h"
#include "tiers/archive/retention.h"

namespace upwell {

// An image that was archived over a chunk in doubt may lack the cells of the one before. Once that
// is known, this gives a block that refers to it, or an empty one if the image needs none. `base`
// is all zero for a chunk that was never written.
using Rebase = std::function<Task<Result<Bytes>>(ImageRow later, ImageRow base)>;

// Uploads a whole new index for `root`, which holds every commit up to `through`, and gives its
// pointer. It keeps the rows that can still be read, and takes from the packs only what the root's
// `Census` proves right. The rest becomes a `Doubt`, which a later call settles if the objects
// have been restored by then. Only reads and adds, so an attempt that is abandoned harms nothing.
//
// It reads every pack that has an image in a lost page, and holds the shard's rows in memory.
Task<Result<std::string>> RebuildIndex(ArchiveIndex& index, ShardRoot root, Version through,
                                       std::vector<ReadableView> views, Rebase rebase);

// The pointer with a census, for a root of format 1. Reads the whole index.
Task<Result<std::string>> WithCensus(ArchiveIndex& index, ShardRoot root);

// Reads every page that is not cached. Fails with kDataLoss at the first that has no sound copy.
Task<Status> CheckIndex(ArchiveIndex& index, ShardRoot root);

}  // namespace upwell
