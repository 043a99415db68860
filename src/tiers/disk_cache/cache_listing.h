// The stored list of the disk cache's blocks, which lets a restart find them without a scan.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "grid/layout.h"
#include "tiers/disk_cache/extent_allocator.h"

namespace upwell {

struct CachedBlock {
  Version version{};
  std::int64_t size_bytes = 0;
  Extents extents;  // Whole sectors, in the block's order.
};

struct ListedBlock {
  ChunkKey chunk;
  CachedBlock block;
  bool has_parity = false;  // Its pack in the archive is known to.
};

// Whole sectors, each checksummed by itself, because the list is rewritten in place and unsynced.
Bytes EncodeListing(std::span<const ListedBlock> blocks);

// Skips damaged sectors, and blocks that are not listed whole.
std::vector<ListedBlock> DecodeListing(std::span<const std::byte> sectors);

}  // namespace upwell
