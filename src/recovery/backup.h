// Copies a running cluster's newest recovery point, with all that it needs, to another archive.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "client/cluster/client.h"
#include "log/state/state.h"
#include "recovery/recovery.h"

namespace upwell {

struct BackupOptions {
  int keep = 7;                                    // Moments, with the new one. At least 1.
  std::function<std::int64_t()> read_unix_s = {};  // Without a clock, the moment gets no stamp.
  // Trusts an object that is in the destination with the right size, instead of reading it again.
  bool quick = false;
  IfDamaged if_damaged = IfDamaged::kFail;
  std::function<void(std::int64_t shards_done, std::int64_t shards)> on_progress = {};
  std::function<void()> on_wait = {};  // For the lock of a backup that gives no sign of life.
};

struct Backup {
  Version version{};  // It has all commits up to this one, and no later one.
  std::size_t array_count = 0;
  std::int64_t object_count = 0;
  std::int64_t size_bytes = 0;
  std::int64_t copied_bytes = 0;
  std::size_t moment_count = 0;
  std::vector<std::string> damage;    // What neither the archive nor the destination has whole.
  std::set<std::string> with_holes_in_history;  // Arrays whose moments lack a lost write.
  std::vector<std::string> attached;  // The arrays whose source files it does not hold.
  std::string why_unfreed = {};       // Empty unless an unreadable moment kept it from freeing.
};

// `destination` must be unused, or hold a backup of the same life of this cluster, to which it
// adds a moment. Until it succeeds, the earlier ones stay whole, but a full destination loses those
// beyond `keep`. Fails with kDataLoss if there is
// `damage`, and with kAlreadyExists while another backup writes there, or if it has a later moment.
// It leaves all other files alone.
Task<Result<Backup>> BackUp(Client& client, Archive& destination, BackupOptions options = {});

// The same from one backup to another place, such as the empty archive of a cluster to be
// recovered.
Task<Result<Backup>> CopyBackup(Runtime& runtime, Archive& backup, Archive& destination,
                                BackupOptions options = {});

// The cluster's state as the backup has it.
Task<Result<LogState>> ReadBackup(Archive& backup);

// Lines for the operator.
std::string ToString(const Backup& backup);

}  // namespace upwell
