// Keeps index pages in the disk cache, so that cached cells can be found while the archive is away.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/scope.h"
#include "tiers/archive/index_format.h"
#include "tiers/disk_cache/disk_cache.h"

namespace upwell {

// A page has the key of a chunk of no array, so a shard's second node mirrors it like any block.
// Such keys come first. The caller verifies what it reads.
class PageCopies {
 public:
  // Beyond `most_bytes`, pages are evicted before cells.
  PageCopies(DiskCache& disk, std::int64_t most_bytes) : disk_(disk), most_bytes_(most_bytes) {}

  static bool IsPage(const ChunkKey& key) { return key.array == ArrayId{}; }
  static ShardId ShardOf(const ChunkKey& page) { return ShardId{page.step}; }
  static ChunkKey KeyOf(ShardId shard, const PageRef& ref);

  bool Has(ShardId shard, const PageRef& ref) const { return sizes_.contains(KeyOf(shard, ref)); }
  Task<Result<Bytes>> Read(ShardId shard, const PageRef& ref);
  // Whether it lacks the page, and not too much waits for the disk.
  bool Wants(ShardId shard, const PageRef& ref) const;
  // In the background, if it wants the page.
  void Store(ShardId shard, const PageRef& ref, Bytes block);
  void Drop(ShardId shard, const PageRef& ref) { disk_.Drop(KeyOf(shard, ref)); }
  // Spares those that were written for later roots than that of `revision`.
  Task<> DropAllBut(ShardId shard, Version revision, std::set<ChunkKey> wanted);

  // For the cache's hooks.
  void OnStored(const ChunkKey& page, std::int64_t bytes);
  void OnDropped(const ChunkKey& page);
  bool is_full() const { return bytes_ > most_bytes_; }
  // The oldest leaf.
  std::optional<ChunkKey> Victim() const;

 private:
  struct ByHeightAndAge {
    bool operator()(const ChunkKey& a, const ChunkKey& b) const {
      return std::tie(a.tile, a.step) < std::tie(b.tile, b.step);
    }
  };

  Task<> Write(ChunkKey key, Bytes block);

  DiskCache& disk_;
  const std::int64_t most_bytes_;
  std::int64_t bytes_ = 0;
  std::int64_t waiting_bytes_ = 0;
  std::map<ChunkKey, std::int64_t, ByHeightAndAge> sizes_;
  Scope writes_;
};

}  // namespace upwell
