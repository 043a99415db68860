// Keeps copies of archived blocks on the local disk.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/counters.h"
#include "grid/layout.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace upwell {

// One version of each chunk, many to a file, in files named "cache-...". The archive has them all,
// so nothing is synced, and a failure only loses copies. The caller verifies what it reads.
class DiskCache {
 public:
  struct Hooks {
    std::function<void(const ChunkKey&, std::int64_t bytes)> stored;
    std::function<void(const ChunkKey&)> dropped;
    std::function<std::optional<ChunkKey>()> victim;
  };

  DiskCache(Runtime& runtime, Disk& disk, std::int64_t capacity_bytes, Hooks hooks,
            Counters& counters);
  ~DiskCache();

  // Call once, first. Takes over the files of earlier runs, and finds most of their blocks again.
  // If they cannot be opened, it holds nothing and keeps trying.
  Task<> Recover();

  // The memory that it takes to keep track of the blocks, here and in the hooks' owner. At the
  // limit, a new block evicts another. Set that before `Recover`.
  std::int64_t table_bytes() const;
  void LimitTable(std::int64_t bytes);

  // Grows with every change.
  std::uint64_t serial() const;
  // Of the chunk's block, if that was stored after the serial `since`.
  std::optional<Version> VersionOf(const ChunkKey& chunk, std::uint64_t since = 0) const;
  // Fails with kNotFound unless it has that version.
  Task<Result<Bytes>> Get(ChunkKey chunk, Version version);
  // Evicts to make room. Keeps a version that is newer or awaits parity. Gives whether the block is
  // there. A `spare` block is evicted before all others, unless it has been read.
  Task<bool> Put(ChunkKey chunk, Version version, Bytes block, bool spare = false);
  void Promote(const ChunkKey& chunk);  // It is no longer spare.
  // Whether such a block would evict nothing, and leave some room for others.
  bool HasRoomForSpare(std::int64_t size_bytes) const;

  // While `is_last_copy` holds for a chunk, its block is not evicted, and `DropIf` passes it over.
  void Protect(std::function<bool(const ChunkKey&)> is_last_copy);
  bool IsProtected(const ChunkKey& chunk) const;
  // Protects every block until its pack is known to have parity: by `has_parity` when the block is
  // stored, or else by `NoteParity`. That knowledge outlasts a restart. Call it before `Recover`.
  void RequireParity(std::function<bool(const ChunkKey&, Version)> has_parity);
  void NoteParity(const ChunkKey& chunk, Version version);
  std::vector<ChunkKey> KeysAwaitingParity(const ChunkKey& after, std::size_t limit) const;

  void Drop(const ChunkKey& chunk);
  // Lets other tasks run as it goes.
  Task<> DropIf(std::function<bool(const ChunkKey&)> unwanted);
  // Up to `limit` keys after `after`, in order.
  std::vector<ChunkKey> KeysAfter(const ChunkKey& after, std::size_t limit) const;

  // The journal shares the disk. On return, the files take no more than `capacity_bytes()`, which
  // is more than was asked only if protected blocks need the room.
  Task<> SetCapacity(std::int64_t capacity_bytes);
  std::int64_t capacity_bytes() const;
  std::int64_t used_bytes() const;  // The size of its files.

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace upwell
