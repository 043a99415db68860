// Frees a pack that a recovery point shares with a later root: that root moves the images which are
// left in it, and the point follows. See journal/bugs/history-in-shared-packs.md.
#pragma once

#include <set>
#include <vector>

#include "tiers/archive/archive_index.h"

namespace upwell {

// A recovery point's root follows its images only into packs whose listing passes this.
bool AreNoNewerThan(const ShardRoot& root, std::span<const ImageName> names);

// Whether a full archive copies what is left in a pack, in order to free the rest.
bool IsWorthMoving(std::int64_t live_bytes, std::int64_t full_bytes);

// The emptiest of the packs that would then be free, since the `earlier` roots need no more of them
// than `root` does. They hold about `budget_bytes`, or what it takes to gain more than new parity
// costs.
Task<Result<std::vector<PackRow>>> ChoosePacksToMove(ArchiveIndex& index, ShardRoot root,
                                                     std::vector<ShardRoot> earlier,
                                                     std::int64_t budget_bytes);

struct MovedImages {
  PackRow pack;  // With only these as live.
  std::vector<ImageRow> rows = {};
};

// Where `later` has images of `root` in newer packs that hold no newer image.
Task<Result<std::vector<MovedImages>>> FindMovedImages(PageStore& pages, ShardRoot root,
                                                       ShardRoot later);

// The revisions whose packs `root` has followed images into.
Task<Result<std::set<Version>>> FollowedRevisions(PageStore& pages, ShardRoot root);

// All packs that `FindMovedImages` could give, for any later root up to that revision.
Task<Result<WantedObjects>> PacksToFollow(PageStore& pages, ShardRoot root, Version revision);

}  // namespace upwell
