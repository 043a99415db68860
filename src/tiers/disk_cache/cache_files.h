// The disk cache's two files: the blocks, and the list of where they lie.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/semaphore.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "tiers/disk_cache/cache_listing.h"

namespace upwell {

// The files grow as they are written, within their limits.
class CacheFiles {
 public:
  struct Limits {
    std::int64_t block_count = 0;  // Each block costs memory, however small it is.
    std::int64_t blocks_bytes = 0;
    std::int64_t listing_bytes = 0;
  };
  static Limits LimitsFor(std::int64_t capacity_bytes);

  // Durably. They must not be open.
  static Task<Status> Delete(Disk& disk);

  CacheFiles(Runtime& runtime, Disk& disk) : runtime_(runtime), disk_(disk) {}

  // Gives `found` each block that the last run listed. Its place may have been used again since.
  Task<Status> Open(std::function<void(ListedBlock)> found);
  // Cuts the files to size. No write of a block may be under way beyond the new limit.
  Task<> SetLimits(Limits limits);

  Task<Result<Bytes>> Read(CachedBlock block);
  Task<Status> Write(Extents extents, Bytes block);

  // Lists what `next` gives, until it gives nothing or the file is full.
  Task<Status> SaveListing(std::function<std::vector<ListedBlock>()> next);

  std::int64_t blocks_bytes() const { return blocks_.size_bytes; }
  std::int64_t used_bytes() const { return blocks_.size_bytes + listing_.size_bytes; }

 private:
  struct SizedFile {
    std::shared_ptr<File> file;
    std::int64_t size_bytes = 0;
    Semaphore resizing{1};

    Task<Status> Resize(std::int64_t size);
    Task<> CutTo(std::int64_t size);
  };

  Runtime& runtime_;
  Disk& disk_;
  Limits limits_;
  SizedFile blocks_;
  SizedFile listing_;
};

}  // namespace upwell
