// Lists every block that a shard's root needs, so that a copy of its objects can be checked.
#pragma once

#include <map>
#include <vector>

#include "tiers/archive/archive_index.h"

namespace upwell {

struct SealedBlock {
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;
  std::uint64_t seal = 0;
  BlockPlace twin = {};  // Of a page of a tree.
};
using Inventory = std::map<ObjectId, std::vector<SealedBlock>>;

// Reads the whole index, and no image. Fails with kDataLoss if both copies of a page are lost.
// It passes over the pages that were uploaded for revisions before `since`.
Task<Result<Inventory>> TakeInventory(PageStore& pages, ShardRoot root, Version since = {});

// Whether `object` holds all of `blocks`, undamaged. Pure and thread-safe.
bool HoldsBlocks(const Bytes& object, std::span<const SealedBlock> blocks);

}  // namespace upwell
