// Deletes the objects of an owner's shards that the recovery point no longer needs.
#pragma once

#include <map>
#include <vector>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/writeback/root_writer.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

class Collector {
 public:
  Collector(const LogView& log, const NodeOptions& options, ArchiveIndex& index, RootWriter& roots)
      : log_(log),
        options_(options),
        index_(index),
        roots_(roots),
        recoverable_roots_(roots.recoverable_roots()) {}

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

  // Spares the objects of revisions before `revision` until `expiry`. It replaces what the same
  // backup asked for earlier.
  void Spare(std::uint64_t backup, Version revision, MonotonicTime expiry);

  // Zero unless a backup is under way.
  Version SparedBefore();

  // Why one of its shards could not be collected when it last tried.
  Status trouble() const;

 private:
  struct Spared {
    Version revision{};
    MonotonicTime expiry;
  };

  const LogView& log_;
  const NodeOptions& options_;
  ArchiveIndex& index_;
  RootWriter& roots_;
  std::vector<ShardRoot>& recoverable_roots_;
  Version freed_by_point_{};  // The recovery point's `last_freed`.
  std::map<std::uint64_t, Spared> spared_;
  std::map<ShardId, Status> troubles_;
  Signal checkpoint_or_move_;
};

}  // namespace upwell
