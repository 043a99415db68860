// Writes an owner's shards back to the archive at each checkpoint.
#pragma once

#include <set>

#include "node/archive/guarded_archive.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/writeback/image_packer.h"
#include "node/writeback/root_writer.h"
#include "tiers/load_scheduler.h"

namespace upwell {

// A backlog goes in slices, oldest commits first and all shards in turn. The journal is in that
// order too, so its room comes free all along, and not only when a checkpoint of hours ends.
class Archiver {
 public:
  Archiver(const LogView& log, const NodeOptions& options, GuardedArchive& archive,
           PieceStore& pieces, ImagePacker& packer, RootWriter& roots)
      : log_(log),
        options_(options),
        archive_(archive),
        pieces_(pieces),
        packer_(packer),
        roots_(roots) {}

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

  // Why write-back last failed, until it next succeeds.
  const Status& trouble() const { return trouble_; }

 private:
  static constexpr std::int64_t kShardsAtOnce = 32;

  Task<Status> ArchiveShards(std::vector<ShardId> shards, Duration slice_time);
  Task<Status> ArchiveSlice(ShardId shard, std::int64_t slice_bytes);

  const LogView& log_;
  const NodeOptions& options_;
  GuardedArchive& archive_;
  PieceStore& pieces_;
  ImagePacker& packer_;
  RootWriter& roots_;
  LoadScheduler uploads_;              // Its loads are whole shards.
  std::multiset<Version> slice_ends_;  // Of those under way, or waiting for older ones.
  Signal slice_ended_;
  std::int64_t archived_bytes_ = 0;
  double rate_bytes_per_s_ = 0;  // At which all of this node's shards have lately been archived.
  Status trouble_;
  Signal checkpoint_or_move_;
};

}  // namespace upwell
