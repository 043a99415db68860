// Chunk images in memory, and the one cap that they share with every buffer in flight.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>
#include <optional>

#include "base/bytes.h"
#include "base/counters.h"
#include "base/semaphore.h"
#include "forecast/policy.h"
#include "tiers/memory/footprint.h"

namespace upwell {

// A whole chunk, as it was from `version` until the next commit that touches it.
struct Image {
  Bytes cells;  // Empty if every cell is fill. Never changed in place: clients may be copying them.
  Version version{};
};

// Each use has a share of the cap to itself, so that none can starve or deadlock another.
enum class MemoryUse : std::uint8_t {
  kInbound,    // Pieces on their way to the journal.
  kReplies,    // Cells on their way to a reader.
  kLoads,      // Images being built for a waiting reader.
  kPrefetch,   // Images being built ahead of need.
  kWriteBack,  // Packs on their way to the archive.
  kPieces,     // Fresh pieces, kept until they are merged.
  kHelping,    // Hot images that other nodes own.
  kPeers,      // Cells on their way to another node.
};

// The images get whatever the buffers do not hold at the moment.
class MemoryCache {
 public:
  MemoryCache(std::int64_t cap_bytes, ProcessMemory process, Policy& policy, Counters& counters);

  // Makes the images give way to memory that the process holds and nothing counts.
  Task<> WatchProcess();

  // Waits for room in the use's share, and evicts images to make it.
  Task<Semaphore::Permit> Reserve(MemoryUse use, std::int64_t bytes);
  // Gives nothing instead of waiting.
  std::optional<Semaphore::Permit> TryReserve(MemoryUse use, std::int64_t bytes);
  std::int64_t share_bytes(MemoryUse use) const { return shares_[Raw(use)].capacity(); }
  std::int64_t held_bytes(MemoryUse use) const { return shares_[Raw(use)].held(); }
  // Images, buffers and bookkeeping.
  std::int64_t used_bytes() const;
  // Sets how much the node's records of unarchived pieces take.
  void SetBookkeeping(std::int64_t bytes);

  // Valid until the next call that changes the cache.
  const Image* Find(const ChunkKey& chunk) const;
  // Replaces an older image, and never a newer one.
  void Keep(const ChunkKey& chunk, Image image, bool prefetched);
  void NoteRead(const ChunkKey& chunk);
  void Drop(const ChunkKey& chunk);
  // In no order.
  void ForEachKey(const std::function<void(const ChunkKey&)>& visit) const;
  void DropIf(const std::function<bool(const ChunkKey&)>& unwanted);

  // Those that pass `wanted` and that were read, most lately read first.
  std::vector<ChunkKey> Hottest(const std::function<bool(const ChunkKey&)>& wanted) const;

 private:
  struct Entry {
    Image image;
    std::uint64_t last_read = 0;  // On `read_clock_`. Zero if never.
    bool prefetched = false;
  };

  void MakeRoomFor(std::int64_t reserved_bytes);
  void Trim(std::int64_t incoming_bytes = 0);

  Footprint footprint_;
  Policy& policy_;
  std::array<Semaphore, 8> shares_;
  absl::flat_hash_map<ChunkKey, Entry> entries_;
  std::uint64_t read_clock_ = 0;
  std::int64_t bookkeeping_bytes_ = 0;
  std::int64_t& image_bytes_;
  std::int64_t& prefetch_unused_bytes_;
};

}  // namespace upwell
