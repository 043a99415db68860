// Writes an owner's shards back to the archive at each checkpoint, and deletes what they replace.
#pragma once

#include "node/common/options.h"
#include "node/image/images.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"
#include "tiers/archive/shard_update.h"

namespace upwell {

class Archiver {
 public:
  Archiver(const LogView& log, const NodeOptions& options, Runtime& runtime, Archive& archive,
           Appender& appender, TierManager& tiers, PieceStore& pieces, const DirtyChunks& dirty,
           Images& images);

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

  // Logs a root that replaces what is damaged in `root` with what `mend` gives the update.
  Task<Status> Repair(ShardRoot root, std::function<Task<Status>(ShardUpdate&)> mend);

  // Why write-back last failed, until it next succeeds.
  const Status& trouble() const { return trouble_; }

 private:
  struct Job {
    Images::LayoutPtr layout;
    ChunkKey chunk;
    Version version{};
  };

  Task<> WriteBack();
  Task<Status> ArchiveShard(ShardId shard);
  std::vector<Job> JobsFor(ShardId shard, const std::vector<ReadableView>& views) const;
  Task<Status> AddImages(ShardUpdate& update, std::span<const Job> jobs);
  Task<Result<Bytes>> EncodeImage(const Job& job);
  Task<Status> LogRoot(const ShardRoot& base, Version through, std::string pointer);
  Task<> CollectGarbage();

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Archive& archive_;
  Appender& appender_;
  TierManager& tiers_;
  PieceStore& pieces_;
  const DirtyChunks& dirty_;
  Images& images_;
  std::int64_t pack_bytes_;
  Status trouble_;
  std::vector<ShardRoot> recoverable_roots_;
  Signal checkpoint_or_move_;
};

}  // namespace upwell
