// One node's memory, disk cache and way into the archive, under one policy.
#pragma once

#include "base/scope.h"
#include "base/single_flight.h"
#include "forecast/policy.h"
#include "tiers/archive/archive_index.h"
#include "tiers/archive/merged_reads.h"
#include "tiers/archive/parity_reader.h"
#include "tiers/disk_cache/disk_cache.h"
#include "tiers/load_scheduler.h"
#include "tiers/memory/memory_cache.h"

namespace upwell {

class TierManager {
 public:
  struct Loaded {
    Image image;
    Tier from = Tier::kMemory;
  };

  struct IndexSizes {
    std::int64_t cache_bytes = 0;
    std::size_t page_rows = 0;
  };

  TierManager(Runtime& runtime, Disk& disk, ScheduledArchive& archive, ProcessMemory process,
              Policy::Options options, IndexSizes index, Counters& counters);

  Policy& policy() { return policy_; }
  MemoryCache& memory() { return memory_; }
  DiskCache& disk() { return disk_; }
  ArchiveIndex& index() { return index_; }
  // Take a turn in it before a `Load` or `FetchAhead` that needs the archive.
  LoadScheduler& archive_scheduler() { return archive_.scheduler(); }
  // And in this before one that needs the disk, while holding no memory.
  LoadScheduler& disk_scheduler() { return disk_scheduler_; }
  // Each attached array has its own, so that a slow or stalled source holds up no other.
  LoadScheduler& SourceScheduler(ArrayId array);

  // From the disk if a sound copy is there, unless the disk is stuck or crawls. Or else from the
  // archive, leaving one on a disk that has time for it. Concurrent calls share the request.
  Task<Result<Loaded>> Load(std::shared_ptr<const Layout> layout, ChunkKey chunk,
                            ArchivedImage where);

  // While anybody holds it, `Load` finds the block here and does not ask the archive.
  struct HeldBlock {
    ChunkKey chunk;
    Version version{};
    Bytes bytes;
    bool copied = false;  // To the disk, or it is on its way there.
  };
  struct Fetched {
    std::shared_ptr<HeldBlock> block;
    Semaphore::Permit memory;
  };
  // A prefetch holds only its block's bytes while it waits for the archive, since those bytes over
  // the latency bound the rate. It holds this too, from before its turn, so that such waits leave
  // some memory to the prefetches that can go on.
  Task<Semaphore::Permit> AwaitRoomAhead(std::int64_t bytes, MonotonicTime due) {
    return fetching_ahead_.Acquire(bytes, due);
  }
  Task<Result<Fetched>> FetchAhead(ChunkKey chunk, ArchivedImage where);
  Task<> CopyToDisk(Fetched fetched);
  // Whether a `Load` would send no request of its own.
  bool IsFetching(const ChunkKey& chunk, Version version) const;

  // The image's block from the archive, verified. If its pack cannot give it, the rest of the set
  // does. With `merge`, its neighbours may be wanted too.
  Task<Result<Bytes>> FetchBlock(ChunkKey chunk, ArchivedImage where, bool merge = false);
  // The same from its pack alone.
  Task<Result<Bytes>> ReadBlock(ChunkKey chunk, ArchivedImage where, bool merge = false);

  // The block of that image, if memory has it. Otherwise it is empty.
  Task<Bytes> EncodeFromMemory(std::shared_ptr<const Layout> layout, ChunkKey chunk,
                               Version version);

  ParityReader& parity() { return parity_; }
  // Those that `FetchBlock` has had to do without. Whoever mends one takes it out.
  std::set<std::string>& damaged_packs() { return damaged_packs_; }

  // When an image was last wanted from the disk or the archive.
  MonotonicTime last_load() const { return last_load_; }

 private:
  Policy::Options WithOutlook(Policy::Options options);
  DiskCache::Hooks DiskHooks();
  bool CopiesToDisk() const;
  Task<Result<std::shared_ptr<HeldBlock>>> FetchPastDisk(ChunkKey chunk, ArchivedImage where,
                                                         bool merge);
  Task<Result<std::shared_ptr<HeldBlock>>> FetchShared(ChunkKey chunk, ArchivedImage where,
                                                       bool merge);
  Task<Result<std::shared_ptr<HeldBlock>>> FetchAndHold(ChunkKey chunk, ArchivedImage where,
                                                        bool merge);
  Task<Result<Bytes>> GetHedged(std::string object, std::int64_t offset, std::int64_t size_bytes);
  Task<> FetchToDiskRegardless(ChunkKey chunk, ArchivedImage where, bool merge,
                               Semaphore::Permit memory);

  Runtime& runtime_;
  ScheduledArchive& archive_;
  LoadScheduler disk_scheduler_{LoadScheduler::Store::kDisk, &archive_.scheduler()};
  std::map<std::uint64_t, LoadScheduler> source_schedulers_;
  MergedReads merged_reads_;
  Policy policy_;
  MemoryCache memory_;
  DiskCache disk_;
  PageCopies page_copies_;
  ArchiveIndex index_;
  ParityReader parity_;
  std::set<std::string> damaged_packs_;
  Semaphore fetching_ahead_;
  std::map<std::pair<ChunkKey, Version>, std::weak_ptr<HeldBlock>> held_;
  SingleFlight<std::pair<ChunkKey, Version>, Result<std::shared_ptr<HeldBlock>>> fetches_;
  std::int64_t& disk_read_bytes_;
  std::int64_t& archive_read_bytes_;
  std::int64_t& rebuilt_blocks_;
  std::int64_t& damaged_blocks_;
  MonotonicTime last_load_ = MonotonicTime::min();
  Scope background_;
};

}  // namespace upwell
