// Pins a Zarr array without visiting its chunks, and fetches those that have not changed since.
//
// The pin is a time on the source's own clock. A chunk counts only if its file last changed before
// then, by a stamp that nobody can set back, and if no folder above it has been replaced. A chunk
// that is missing reads as fill only if it was missing then too. In a directory, the nearest folder
// above it proves that by not having changed. A bucket has no such folders, so it is listed once.
#pragma once

#include <optional>

#include "grid/layout.h"
#include "log/source.pb.h"
#include "tiers/source/load_cache.h"
#include "tiers/source/source_files.h"

namespace upwell {

// Sets the part's pin, and waits until any later change would show. Requires a part that has
// passed `CheckPart`. Fails with kShapeChanged if the metadata is no longer what the client read.
Task<Status> PinZarr(SourceStore& store, pb::SourcePart& part);

// Waits until the source's clock has left the tick that holds `changed_ns`, so that the next
// change gets another stamp. Gives the start of the next tick.
Task<Result<std::int64_t>> OutwaitStamp(SourceStore& store, SourceStat seen,
                                        std::int64_t changed_ns);

class ZarrReader {
 public:
  struct Chunk {
    std::string path;
    std::optional<Bytes> bytes;  // Nothing if it is absent.
  };

  ZarrReader(SourceFiles& files, std::int64_t cache_bytes) : files_(files), indexes_(cache_bytes) {}

  // `place` is on the grid of the part's chunks. Fails if the chunk takes over `most_bytes`.
  Task<Result<Chunk>> Fetch(PinnedPart part, Coords place, std::int64_t most_bytes);

  void DropIndexes() { indexes_.Clear(); }

 private:
  struct ShardIndex {
    Bytes rows;  // Empty if the shard is absent.
    std::int64_t charge_bytes = 0;
  };

  Task<Result<std::shared_ptr<const ShardIndex>>> LoadIndex(PinnedPart part, Coords shard);
  // Gives a missing file only if it was missing at the pin.
  Task<Result<SourceBytes>> ReadKey(const PinnedPart& part, const Coords& place,
                                    std::int64_t offset, std::int64_t size);
  Task<Status> CheckFolders(const PinnedPart& part, const std::string& path,
                            const SourceBytes& read);

  SourceFiles& files_;
  LoadCache<ShardIndex> indexes_;
};

}  // namespace upwell
