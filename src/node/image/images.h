// Gives a chunk's image at a version: from memory, or built once for all who wait for it.
#pragma once

#include <map>
#include <optional>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/image/excerpter.h"
#include "node/image/salvager.h"
#include "node/replica/barriers.h"
#include "node/replica/log_view.h"
#include "rpc/usage.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"

namespace upwell {

// A call gives the chunk as it was at the moment, whatever is logged while it waits, or fails.
// kWrongNode means that this node has no seat in the chunk's shard, and kVersionGone that it no
// longer has that state.
class Images {
 public:
  using Loaded = TierManager::Loaded;
  using LayoutPtr = std::shared_ptr<const Layout>;

  Images(const LogView& log, const NodeOptions& options, Runtime& runtime, Archive& archive,
         Counters& counters, Barriers& barriers, TierManager& tiers, SourceTier& sources,
         PieceStore& pieces, PeerPieces& peers, DirtyChunks& dirty, Usage& usage);

  // The image, if it is in memory. Valid until the next suspension.
  const Image* Peek(const Layout& layout, const ChunkKey& chunk, Version at) const;
  // The same, but it may be an excerpt, which is good for that cut alone.
  const Image* Peek(const Layout& layout, const Cut& cut, Version at) const;

  // Concurrent calls share one load. It waits for memory from `use` and for its turn at the
  // archive, and leaves the image in the cache; without a `use` it does none of these.
  Task<Result<Loaded>> Load(LayoutPtr layout, ChunkKey chunk, Moment moment,
                            std::optional<MemoryUse> use);

  // The version that `Load` would give, without the cells.
  Task<Result<Version>> VersionOf(LayoutPtr layout, ChunkKey chunk, Moment moment);

  // What `Load` would have to fetch from the archive, or from a source.
  struct Remote {
    std::int64_t bytes = 0;
    LoadScheduler* scheduler = nullptr;       // The archive's or the source's, if there are bytes.
    std::optional<ArchivedImage> image = {};  // If they are the archive's.
    bool on_disk = false;                     // There are none, since the disk has a copy.
  };
  Task<Result<Remote>> FindRemote(LayoutPtr layout, ChunkKey chunk, Moment moment);
  // Whether that is nothing, for the newest image.
  Task<bool> IsNear(LayoutPtr layout, ChunkKey chunk);
  // Whether a `Load` would share one that has been asked for already.
  bool IsLoading(const Layout& layout, const ChunkKey& chunk, Version at) const;
  // The turn that a `Load` needs at the disk, if it needs one.
  Task<Semaphore::Permit> AwaitDisk(LayoutPtr layout, ChunkKey chunk, Moment moment,
                                    MonotonicTime due = MonotonicTime::min());

  // Caches an image that was the chunk's newest at `at`, if no commit since can have been missed.
  void Keep(const Layout& layout, const ChunkKey& chunk, Image image, Version at, bool prefetched);

  // No load that is under way will be cached, or shared with a later one.
  void DisownLoads() { ++generation_; }
  std::uint64_t generation() const { return generation_; }

  // See `Prefetcher::Loader`.
  Task<std::optional<Tier>> Prefetch(
      upwell::Prefetch prefetch, std::function<bool()> wanted = [] { return true; });

  // Whether a `Load` that failed with `code` may have met a loss, and not a passing failure.
  bool MayBeLost(const ChunkKey& chunk, Code code) const;

  // The block to archive in place of an unarchived image that may be lost. See `Salvager::Pass`.
  Task<Result<Bytes>> EncodeRemnant(LayoutPtr layout, ChunkKey chunk, Version version,
                                    std::vector<LostPiece>& lost_bases);

  // The chunks that it could not build: the first few, and thousands whose object is damaged.
  struct Failure {
    Status why;
    std::string object;      // If one is missing.
    bool in_source = false;  // Whether it lacks cells of attached files.
  };
  const std::map<ChunkKey, Failure>& losses() const { return losses_; }
  Signal& new_loss() { return new_loss_; }
  // By the present and by every snapshot. A loss that it meets joins `losses`.
  Task<bool> IsReadable(LayoutPtr layout, ChunkKey chunk);
  // Takes the shard's chunks whose attached files are back out of `losses`. In each array it stops
  // at the first that is still lost, and leaves the others to their periodic checks.
  Task<> RecheckSources(ShardId shard);

  Salvager& salvager() { return salvager_; }
  SourceTier& sources() { return sources_; }

 private:
  // What a load holds while it runs.
  struct Room {
    std::optional<Semaphore::Permit> archive_turn;
    Semaphore::Permit disk_turn;
    Semaphore::Permit memory;
  };

  const Image* IfAt(ShardId shard, const ChunkKey& chunk, const Image* image, Version at) const;
  Version SameSince(ShardId shard, const ChunkKey& chunk, Version at) const;
  Task<Result<Loaded>> LoadShared(LayoutPtr layout, ChunkKey chunk, Moment moment, MemoryUse use,
                                  Room room);
  Task<Room> AwaitRoom(LayoutPtr layout, ChunkKey chunk, Moment moment, MemoryUse use, Room room);
  Result<Recipe> Choose(const LayoutPtr& layout, const ChunkKey& chunk, Moment moment) const;
  Task<Result<Loaded>> Build(LayoutPtr layout, ChunkKey chunk, Moment moment,
                             std::optional<MemoryUse> use, Room room);
  Task<Result<Assembler::Built>> BuildAroundLoss(const Recipe& recipe, Failure& failure);
  void Report(const Recipe& recipe, Failure failure);
  Task<bool> RootMovedOn(ShardId shard, Version revision);
  Task<> ReportUntilMended(LayoutPtr layout, ChunkKey chunk);

  const LogView& log_;
  const NodeOptions& options_;
  Barriers& barriers_;
  TierManager& tiers_;
  SourceTier& sources_;
  DirtyChunks& dirty_;
  Usage& usage_;
  Assembler assembler_;
  Salvager salvager_;
  Excerpter excerpter_;
  std::uint64_t generation_ = 0;
  SingleFlight<std::tuple<ChunkKey, Version, std::uint64_t>, Result<Loaded>> builds_;
  std::int64_t& prefetch_bytes_;
  Semaphore rechecks_;
  Signal new_loss_;
  Scope reports_;
  std::map<ChunkKey, Failure> losses_;
};

}  // namespace upwell
