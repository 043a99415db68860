// Deletes the objects of an owner's shards that the recovery point no longer needs.
#pragma once

#include <vector>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

class Collector {
 public:
  Collector(const LogView& log, const NodeOptions& options, ArchiveIndex& index)
      : log_(log), options_(options), index_(index) {}

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

 private:
  const LogView& log_;
  const NodeOptions& options_;
  ArchiveIndex& index_;
  std::vector<ShardRoot> recoverable_roots_;
  Signal checkpoint_or_move_;
};

}  // namespace upwell
