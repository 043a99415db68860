// Divides a node's disk: the cache gets whatever room the journal does not need.
#pragma once

#include "base/semaphore.h"
#include "tiers/disk_cache/disk_cache.h"
#include "tiers/journal/journal.h"

namespace upwell {

// The two have `disk_bytes`, or less while their file system lacks the room.
class DiskShare {
 public:
  DiskShare(std::int64_t disk_bytes, Disk& disk, Journal& journal, DiskCache& cache)
      : most_bytes_(disk_bytes),
        disk_bytes_(disk_bytes),
        disk_(disk),
        journal_(journal),
        cache_(cache),
        cache_capacity_bytes_(disk_bytes) {}

  static std::int64_t JournalPart(std::int64_t disk_bytes) { return disk_bytes / 4 * 3; }
  // The journal never empties to its last byte.
  std::int64_t most_bytes_per_write() const { return JournalPart(most_bytes_) / 4 * 3; }
  std::int64_t journal_capacity_bytes() const;
  bool is_cramped() const { return disk_bytes_ < most_bytes_; }
  // What the journal holds, and what waits in `MakeRoom` to go there.
  std::int64_t journal_bytes() const { return journal_.used_bytes() + admitted_bytes_; }

  // A write that the file system seems too small for would wait for ever, so it is let in. If it
  // does not fit, the disk has failed, and other nodes stand in.
  void Expect(std::int64_t write_bytes);

  // Looks at the file system's free room. The two calls below do so themselves.
  Task<> Measure();
  // Shrinks the cache if it must. Hand the bytes to the journal before the next suspension.
  // Gives false if the cache needs the room for blocks that may be last copies.
  Task<bool> MakeRoom(std::int64_t bytes);
  // Grows the cache, or shrinks it ahead of need, so that a writer seldom waits for that.
  Task<> Adjust();

 private:
  struct Passing {
    std::int64_t bytes = 0;
    MonotonicTime until = MonotonicTime::min();
  };

  Task<> ResizeCache(std::int64_t capacity_bytes);
  std::int64_t step_bytes() const;
  std::int64_t CacheCapacity(std::int64_t incoming_bytes) const;

  const std::int64_t most_bytes_;
  std::int64_t disk_bytes_;
  Disk& disk_;
  Journal& journal_;
  DiskCache& cache_;
  std::int64_t cache_capacity_bytes_;  // The larger of the two while it changes.
  std::int64_t admitted_bytes_ = 0;
  std::int64_t unmeasured_bytes_ = 0;  // That may be admitted before the next look.
  Passing largest_write_;
  Passing cache_limit_;  // After the journal has found no room.
  MonotonicTime next_shrink_ = MonotonicTime::min();
  Semaphore resizing_{1};
};

}  // namespace upwell
