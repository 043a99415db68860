// Brings chunks from attached files into the tiers, as `TierManager` does from the archive.
#pragma once

#include "tiers/source/source_reader.h"
#include "tiers/tier_manager.h"

namespace upwell {

// It serves chunks that nobody has written, whose images have version zero. Take a turn in the
// array's `TierManager::SourceScheduler` first.
class SourceTier {
 public:
  SourceTier(Runtime& runtime, Archive& archive, SourceStore& store, TierManager& tiers,
             SourceReader::Sizes sizes, Counters& counters);

  // From the disk if a sound copy is there, or else from the source, leaving one on the disk.
  // Concurrent calls share the reads.
  Task<Result<TierManager::Loaded>> Load(AttachedArray array, ChunkKey chunk);
  // Gives whether it had to ask the source.
  Task<Result<bool>> CopyToDisk(AttachedArray array, ChunkKey chunk);

  // Call before emptying the disk cache, so that the next loads look at the files again.
  Task<> Forget();

  SourceReader& reader() { return reader_; }

 private:
  Task<Result<Bytes>> FetchShared(AttachedArray array, ChunkKey chunk);
  Task<Result<Bytes>> FetchTimed(AttachedArray array, ChunkKey chunk);
  Task<> FetchToDiskRegardless(AttachedArray array, ChunkKey chunk, Semaphore::Permit permit);
  Task<Status> FetchToDisk(AttachedArray array, ChunkKey chunk, Semaphore::Permit permit);

  Runtime& runtime_;
  TierManager& tiers_;
  SourceReader reader_;
  SingleFlight<std::pair<ChunkKey, std::uint64_t>, Result<Bytes>>
      fetches_;                        // By `times_forgotten_`.
  std::map<ChunkKey, Bytes> landing_;  // Cells on their way to the disk.
  std::uint64_t times_forgotten_ = 0;
  std::int64_t& disk_read_bytes_;
  Scope background_;
};

}  // namespace upwell
