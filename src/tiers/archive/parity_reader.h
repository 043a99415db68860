// Works out the bytes of a missing or damaged pack from the rest of its set. It writes nothing.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/single_flight.h"
#include "runtime/archive.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

// Its calls fail with kDataLoss only if the archive has answered, and no set can give the bytes.
class ParityReader {
 public:
  using Listing = Result<std::vector<ObjectEntry>>;

  // `list` takes the place of `Archive::List`, if it is given.
  ParityReader(Runtime& runtime, Archive& archive,
               std::function<Task<Listing>(std::string folder)> list = nullptr);

  // Reads only the same range of the other objects. The block's seal proves the result.
  Task<Result<Bytes>> RebuildBlock(ArchivedImage image);
  // The whole pack, whose checksum has matched. It takes up to three times that much memory.
  Task<Result<Bytes>> RebuildPack(std::string pack);

 private:
  struct Found {
    std::vector<SetName> sets;
    MonotonicTime at;
  };
  using Attempt = std::function<Task<Result<Bytes>>(ShardId, ObjectId, SetName)>;

  Task<Result<Bytes>> TryEachSet(std::string name, Attempt attempt);
  Task<Result<std::vector<SetName>>> FindSets(ShardId shard, ObjectId pack);

  Runtime& runtime_;
  Archive& archive_;
  std::function<Task<Listing>(std::string)> list_;
  std::map<std::string, Found> found_;  // By pack, since a large shard is costly to list.
  SingleFlight<ShardId, Listing> listings_;
};

// Reads a range in requests of a few MiB, each with a time limit. Fails with `IsLoss` if it is not
// all there.
Task<Result<Bytes>> ReadRange(Archive& archive, std::string name, std::int64_t offset,
                              std::int64_t size_bytes);
inline constexpr std::int64_t kRangeRequestBytes = 2 * kMiB;

// Fails with `IsLoss` if the object is missing, or its header is damaged.
Task<Result<ParityHeader>> ReadParityHeader(Archive& archive, ShardId shard, SetName set);

}  // namespace upwell
