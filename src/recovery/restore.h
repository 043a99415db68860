// Brings one array or group back from a backup, into a running cluster.
#pragma once

#include <functional>
#include <string>

#include "client/cluster/client.h"
#include "runtime/archive.h"

namespace upwell {

struct Restored {
  Version version{};  // The backup's.
  std::size_t array_count = 0;
  std::int64_t cell_bytes = 0;
};

// Writes the cells as any client would, so the backup may be another cluster's. `new_name` must be
// free, and appears only once it is whole. Until then the copy grows in a group "restoring-...",
// which is deleted if it fails. Fails with kDataLoss if the backup lacks any of the cells.
// It expires nothing, and is refused if cells would come under other labels than they had.
Task<Result<Restored>> Restore(Client& client, Archive& backup, std::string name,
                               std::string new_name,
                               std::function<void(const Restored&)> on_progress = {});

}  // namespace upwell
