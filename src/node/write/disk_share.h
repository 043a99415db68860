// Gives the disk cache whatever room the journal does not need.
#pragma once

#include "base/semaphore.h"
#include "tiers/disk_cache/disk_cache.h"
#include "tiers/journal/journal.h"

namespace upwell {

class DiskShare {
 public:
  DiskShare(std::int64_t disk_bytes, const Journal& journal, DiskCache& cache)
      : disk_bytes_(disk_bytes),
        journal_(journal),
        cache_(cache),
        cache_capacity_bytes_(disk_bytes) {}

  // What the journal holds, and what waits in `MakeRoom` to go there.
  std::int64_t journal_bytes() const { return journal_.used_bytes() + admitted_bytes_; }

  // Shrinks the cache if it must. Hand the bytes to the journal before the next suspension.
  Task<> MakeRoom(std::int64_t bytes);
  // Grows the cache, or shrinks it ahead of need, so that a writer seldom waits for that.
  Task<> Adjust();

 private:
  std::int64_t step_bytes() const;
  std::int64_t CacheCapacity(std::int64_t incoming_bytes) const;

  std::int64_t disk_bytes_;
  const Journal& journal_;
  DiskCache& cache_;
  std::int64_t cache_capacity_bytes_;  // The larger of the two while it changes.
  std::int64_t admitted_bytes_ = 0;
  Semaphore resizing_{1};
};

}  // namespace upwell
