// Deletes the manifests of arrays that are gone, mends a damaged copy from its twin, and finds the
// chunks that are lost with both copies.
#pragma once

#include <map>
#include <memory>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/writeback/collector.h"
#include "runtime/archive.h"

namespace upwell {

// Only the owner of the first shard acts, for the chunks of all shards.
class ManifestKeeper {
 public:
  ManifestKeeper(const LogView& log, const NodeOptions& options, Runtime& runtime, Archive& archive,
                 ArchiveIndex& index, Collector& collector)
      : log_(log),
        options_(options),
        runtime_(runtime),
        archive_(archive),
        index_(index),
        collector_(collector) {}

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

  // Reads every manifest, and brings `lost_chunks` up to date.
  Task<Status> Examine();
  // The first few thousand that need a lost page, each with that page's object.
  using LostChunks = std::map<ChunkKey, std::string>;
  const LostChunks& lost_chunks() const { return lost_chunks_; }

 private:
  struct Point {
    std::shared_ptr<const Catalog> catalog;
    std::uint64_t next_array = 0;
    Version last_freed{};
  };

  Task<> RecheckLosses();
  Task<Status> FindChunksThatNeed(const std::string& object, Range indices, const ArrayEntry& array,
                                  Version version, LostChunks& lost);
  Task<Status> Tend(Point point, bool scrub);
  Task<Status> Scrub(const ObjectEntry& object);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Archive& archive_;
  ArchiveIndex& index_;
  Collector& collector_;
  Point point_;  // The recovery point.
  LostChunks lost_chunks_;
};

}  // namespace upwell
