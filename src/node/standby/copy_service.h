// Copies an owner's shards from the archive to the standby or a backup.
#pragma once

#include "node/standby/copy_source.h"
#include "node/standby/places.h"
#include "node/standby/standby_methods.h"
#include "node/writeback/collector.h"
#include "rpc/reply.h"
#include "tiers/archive/shard_copier.h"

namespace upwell {

// It shares nothing with write-back but the archive, so a place that is slow holds up no writer.
class CopyService {
 public:
  CopyService(const LogView& log, const NodeOptions& options, Runtime& runtime,
              GuardedArchive& archive, Collector& collector, Places& places, Counters& counters);

  Answered<UpdateStandbyMethod> UpdateStandby(const pb::CopyShardsRequest& request);
  Answered<BackUpShardsMethod> BackUp(const pb::CopyShardsRequest& request);

  // A backup never gives way: somebody waits for it, and the archive frees nothing meanwhile.
  CopySource& standby_source() { return standby_source_; }

 private:
  Task<Status> UpdateShard(Archive& standby, ShardRoot root, bool prunes, Copied& copied);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  CopySource standby_source_;
  CopySource backup_source_;
  Collector& collector_;
  Places& places_;
  // Apart, so that a standby that hangs does not stop backups, nor the other way round.
  Semaphore standby_memory_;
  Semaphore backup_memory_;
  std::int64_t& standby_bytes_;
  std::int64_t& backup_bytes_;
};

}  // namespace upwell
