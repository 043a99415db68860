// Finds a shard's images in the archive, through a paged index that lives there too.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/counters.h"
#include "grid/layout.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"
#include "tiers/archive/index_tree.h"
#include "tiers/archive/parity_plan.h"

namespace upwell {

// One state of a shard in the archive, as the log names it.
struct ShardRoot {
  ShardId shard{};
  Version revision{};   // The record that named it. Zero before the first.
  std::string pointer;  // About 530 bytes, made by `ShardUpdate`. Empty for an empty shard.
  // Where its remnants have their other cells, which no index names. Only `RootsToKeep` gives them.
  std::vector<Revisions> holds = {};
};

struct ArchivedImage {
  ChunkKey chunk;
  Version version{};  // Of the newest commit in it.
  std::string object;
  std::int64_t offset = 0;
  std::int64_t size_bytes = 0;  // Of its block. Zero if every cell is fill.
};

// How far a scrub of a shard's index has come, and what it found. It may go on in a later root.
struct IndexScrub {
  bool done() const { return images.done && packs.done; }
  std::size_t damaged_count() const { return images.damaged.size() + packs.damaged.size(); }

  TreeScrub<ChunkKey> images;
  TreeScrub<ObjectId> packs;
};

using WantedObjects = std::map<ObjectId, bool>;  // Whether each is a pack.

struct Collection {
  std::int64_t objects_left = 0;  // What the next will cost.
  bool met_rebuild = false;       // So nothing was deleted: see `RebuildMarkName`.
  ParityWork parity = {};         // The sets that the roots lack, or that would free more.
  std::int64_t freed_bytes = 0;
  std::int64_t left_bytes = 0;
  std::int64_t successor_bytes = 0;  // As in `SetPlan`.
};

// Caches pages within `cache_bytes`; concurrent misses share a load. Each page is checksummed, and
// stored in two objects. The loss of both copies is a failure, never "no image".
class ArchiveIndex {
 public:
  // A million chunks then take three levels, and a page decodes in tens of microseconds.
  static constexpr std::size_t kPageRows = 1024;

  // `page_rows` is for the pages that it writes. It reads pages of any size.
  ArchiveIndex(Runtime& runtime, Archive& archive, std::int64_t cache_bytes, Counters& counters,
               std::size_t page_rows = kPageRows);

  // The chunk's images, oldest first. None if it was never written. One that is in `Doubt` starts
  // with an image that cannot be read.
  Task<Result<std::vector<ArchivedImage>>> Find(ShardRoot root, ChunkKey chunk);

  // All images of some of the next chunks after `after`, in order: about a page of them. None at
  // the end. Start a walk from `ChunkKey{}`. It leaves the pages that readers use in the cache.
  Task<Result<std::vector<ArchivedImage>>> ImagesAfter(ShardRoot root, ChunkKey after);

  // Each pair of arrays is the first and the last of a range.
  struct NewerSearch {
    std::function<bool(ArrayId, ArrayId)> wants;
    std::function<void(const ChunkKey&)> on_chunk;   // Perhaps for unwanted arrays too.
    std::function<void(ArrayId, ArrayId)> on_doubt;  // Lost pages may have had newer images.
  };
  // Finds the chunks that have an image newer than `since`. It reads only the pages above those.
  Task<Status> FindNewer(ShardRoot root, Version since, NewerSearch search);

  // Checks both copies of the next few pages, and gives how many bytes it read. After kDataLoss,
  // `scrub` has passed the page that is lost. `ShardUpdate::Renew` mends the others.
  Task<Result<std::int64_t>> ScrubNext(ShardRoot root, IndexScrub& scrub);

  // Loads the root and the newest pages, while the cache has room, so that reads need not.
  Task<Status> Preload(ShardRoot root);

  // Keeps on the disk just the pages by which that root finds images, as far as they are at hand.
  // Fails if an upper page is not. Requires `PageStore::UseCopies`.
  Task<Status> TidyCopies(ShardRoot root);

  // The objects that the root needs and the archive lacks, or has cut short. Reads no images.
  Task<Result<std::vector<std::string>>> MissingObjects(ShardRoot root);

  // Those of them that hold a page of which the archive has no other copy, or that are packs.
  Task<Result<std::vector<std::string>>> MissingWithoutTwins(ShardRoot root);

  // What `CollectGarbage` would say of the sets. It deletes nothing.
  Task<Result<ParityWork>> PlanParity(ShardRoot root, std::vector<ShardRoot> earlier = {},
                                      Freeing freeing = Freeing::kWorthwhile);

  // Deletes the shard's objects that were uploaded for a revision before `root.revision` and that
  // `root` does not need. The log can never name those again. Spares those under a
  // hold: see `ShardRoot`, `HoldName` and `Doubt`. Also spares all that the `earlier` roots need,
  // and the rest of each set that protects something: see `PlanSets`. `wanted` is what a root that
  // is still being copied here will need.
  Task<Result<Collection>> CollectGarbage(ShardRoot root, Version spare_before = {},
                                          std::vector<ShardRoot> earlier = {},
                                          Freeing freeing = Freeing::kWorthwhile,
                                          WantedObjects wanted = {});

  // How the collector and whoever makes sets tell each other of work. Each takes out what it acts
  // on.
  std::set<ShardId>& shards_that_want_sets() { return shards_that_want_sets_; }
  std::set<ShardId>& shards_with_new_sets() { return shards_with_new_sets_; }

  // For those who write the index.
  PageStore& pages() { return pages_; }
  std::size_t page_rows() const { return page_rows_; }
  // Bounds the bytes that all updates together move out of old packs.
  Semaphore& compacting() { return compacting_; }
  // They rebuild one damaged pack at a time, for its memory.
  Semaphore& rebuilding() { return rebuilding_; }
  ParityOptions& parity() { return parity_; }
  // Bounds the sums that all updates together keep from one batch of packs to the next.
  Semaphore& open_sets() { return open_sets_; }

 private:
  struct Survey {
    Collection collection;
    std::vector<ObjectEntry> garbage = {};
    std::set<ObjectId> of_points = {};  // What `pages_of_points_` becomes.
  };
  Task<Result<Survey>> FindGarbage(ShardRoot root, Version spare_before,
                                   std::vector<ShardRoot> earlier, Freeing freeing,
                                   WantedObjects wanted = {});

  PageStore pages_;
  Semaphore compacting_{0};
  Semaphore rebuilding_{1};
  Semaphore open_sets_{0};
  std::size_t page_rows_;
  ParityOptions parity_;
  std::set<ShardId> shards_that_want_sets_;
  std::set<ShardId> shards_with_new_sets_;
  // The objects of a `LightenedRevision` that a stored point has needed. Any other may be of a
  // point that is on its way.
  std::map<ShardId, std::set<ObjectId>> pages_of_points_;
  std::int64_t& collected_bytes_;
};

}  // namespace upwell
