// Chunk images in memory, and the one cap that they share with every buffer in flight.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <functional>
#include <optional>

#include "base/counters.h"
#include "base/scope.h"
#include "base/semaphore.h"
#include "forecast/policy.h"
#include "grid/chunk_cells.h"
#include "tiers/memory/footprint.h"

namespace upwell {

// A whole chunk, as it was from `version` until the next commit that touches it.
struct Image {
  ChunkCells cells;
  Version version{};
};

// Each use has a share of the cap to itself, so that none can starve or deadlock another.
enum class MemoryUse : std::uint8_t {
  kInbound,      // Pieces on their way to the journal.
  kReplies,      // Cells on their way to a reader.
  kColdReplies,  // The same, while some of them are awaited from the archive.
  kLoads,        // Images being built for a waiting reader.
  kColdLoads,    // The same, from the archive.
  kPrefetch,     // Images being built ahead of need.
  kWriteBack,    // Packs on their way to the archive.
  kPieces,       // Fresh pieces, kept until they are merged.
  kHelping,      // Hot images that other nodes own.
  kPeers,        // Cells on their way to another node.
  kLayouts,      // Cells on their way into a second layout.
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
  // Whether requests wait for memory that other connections hold.
  bool ConnectionsContend() const;
  // Images, buffers and bookkeeping.
  std::int64_t used_bytes() const;
  // Sets how much the node's records of unarchived pieces take.
  void SetBookkeeping(std::int64_t bytes);

  // Valid until the next call that changes the cache.
  const Image* Find(const ChunkKey& chunk) const;
  // Also gives an image of which only some regions were kept, if one of those has this region. Its
  // other cells are wrong. Without a region, it is good only for its version.
  const Image* FindPart(const ChunkKey& chunk, const Box* region) const;
  // Replaces an older image or an excerpt of this one, and never a newer one.
  void Keep(const ChunkKey& chunk, Image image, bool prefetched);
  // Replaces the whole image of that version, if it is still there, by its excerpt.
  void KeepOnly(const ChunkKey& chunk, Image excerpt,
                const std::shared_ptr<const Regions>& regions);
  // Whether images displace each other, or are about to.
  bool is_short() const { return used_bytes() > footprint_.limit_bytes() / 4 * 3; }
  // Gives whether the image had been read before.
  bool NoteRead(const ChunkKey& chunk);
  void Drop(const ChunkKey& chunk);

  // A large cache has millions of images, so these visit a few at a time and let other tasks run.
  std::size_t visits_per_turn() const { return visits_per_turn_; }
  using Filter = std::function<bool(const ChunkKey&)>;
  // Those that it has now and that are `unwanted` are never found again. It keeps `unwanted` until
  // it has freed them.
  void DropIf(Filter unwanted);
  Task<> AwaitDrops() { co_await sweeping_.Join(); }
  Task<> ForEachKey(std::function<void(const ChunkKey&)> visit) const;
  // Up to `limit` keys after `after`, in order. `Find` may not give them all.
  std::vector<ChunkKey> KeysAfter(const ChunkKey& after, std::size_t limit) const;

 private:
  struct Entry {
    Image image;
    std::shared_ptr<const Regions> regions = {};  // Null if the image is whole.
    std::uint64_t bans_passed = 0;                // How many had been made when it was stored.
    std::int64_t prefetched_bytes = 0;
    bool read = false;
  };

  bool IsBanned(const ChunkKey& chunk, const Entry& entry) const;
  Task<> Sweep();
  // `visit` may drop the entry that it is given.
  Task<> Visit(std::function<void(ChunkKey, const Entry&)> visit) const;

  void MakeRoomFor(std::int64_t reserved_bytes);
  void Trim(std::int64_t incoming_bytes = 0);
  Task<> KeepSlack();
  void EvictOne();

  Footprint footprint_;
  Policy& policy_;
  std::array<Semaphore, 11> shares_;
  const std::size_t visits_per_turn_;
  const std::int64_t slack_from_bytes_;
  absl::btree_map<ChunkKey, Entry> entries_;  // A hash table would pause the node as it grew.
  std::deque<Filter> bans_;  // The last calls of `DropIf`, which the sweep has yet to finish.
  std::uint64_t bans_made_ = 0;
  std::int64_t bookkeeping_bytes_ = 0;
  std::int64_t& image_bytes_;
  std::int64_t& prefetch_unused_bytes_;
  Scope sweeping_;
  Scope evicting_;
};

}  // namespace upwell
