// One node's memory, disk cache and way into the archive, under one policy.
#pragma once

#include "base/scope.h"
#include "base/single_flight.h"
#include "forecast/policy.h"
#include "tiers/archive/archive_index.h"
#include "tiers/archive/merged_reads.h"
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
  // Take a turn in it before a `Load` or `CopyToDisk` that needs the archive.
  LoadScheduler& archive_scheduler() { return archive_.scheduler(); }
  LoadScheduler& disk_scheduler() { return disk_scheduler_; }
  // Each attached array has its own, so that a slow or stalled source holds up no other.
  LoadScheduler& SourceScheduler(ArrayId array);

  // From the disk if a sound copy is there, or else from the archive, leaving one on the disk.
  // Concurrent calls share the request.
  Task<Result<Loaded>> Load(std::shared_ptr<const Layout> layout, ChunkKey chunk,
                            ArchivedImage where);

  // Gives whether it had to ask the archive.
  Task<Result<bool>> CopyToDisk(ChunkKey chunk, ArchivedImage where);

  // The image's block as the archive has it, verified. With `merge`, its neighbours may be wanted
  // too.
  Task<Result<Bytes>> FetchBlock(ChunkKey chunk, ArchivedImage where, bool merge = false);

  // When an image was last wanted from the disk or the archive.
  MonotonicTime last_load() const { return last_load_; }

 private:
  Policy::Options WithOutlook(Policy::Options options);
  Task<Result<Bytes>> FetchShared(ChunkKey chunk, ArchivedImage where, bool merge = false);
  Task<Status> FetchToDisk(ChunkKey chunk, ArchivedImage where, Semaphore::Permit permit);
  Task<> FetchToDiskRegardless(ChunkKey chunk, ArchivedImage where, Semaphore::Permit permit);
  Task<> KeepOnDisk(ChunkKey chunk, Version version, Bytes block, Semaphore::Permit permit);

  Runtime& runtime_;
  ScheduledArchive& archive_;
  LoadScheduler disk_scheduler_{LoadScheduler::Holds::kRivals};
  std::map<std::uint64_t, LoadScheduler> source_schedulers_;
  MergedReads merged_reads_;
  Policy policy_;
  MemoryCache memory_;
  DiskCache disk_;
  ArchiveIndex index_;
  SingleFlight<std::pair<ChunkKey, Version>, Result<Bytes>> fetches_;
  std::map<std::pair<ChunkKey, Version>, Bytes> landing_;  // Blocks on their way to the disk.
  std::int64_t& disk_read_bytes_;
  std::int64_t& archive_read_bytes_;
  std::int64_t& damaged_blocks_;
  MonotonicTime last_load_ = MonotonicTime::min();
  Scope background_;
};

}  // namespace upwell
