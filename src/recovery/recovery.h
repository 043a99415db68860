// Reopens the data in the archive after the log in etcd is lost for good.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "log/state/state.h"
#include "runtime/archive.h"
#include "runtime/log_store.h"
#include "runtime/runtime.h"

namespace upwell {

struct Recovery {
  std::uint32_t era = 0;  // The new one.
  std::string point;      // The archive object that it began from.
  Version version{};      // All commits up to this one are restored, and no later one.
  std::size_t array_count = 0;
  std::size_t suspended_user_count = 0;
  // In plain words: newer recovery points that are damaged, and objects that the archive lacks.
  std::vector<std::string> damage;
  std::vector<std::string> attached;  // The arrays that need their source files too.
  std::string former_standby = {};
};

enum class IfDamaged : std::uint8_t { kFail, kGoOn };
// Fails with kDataLoss, and names the damage, if there is any and it is not to go on.
Status JudgeDamage(std::span<const std::string> damage, IfDamaged if_damaged);

// Adds a line for each object that `point` needs, and that `archive` can neither give nor rebuild.
Task<Status> NoteMissing(Runtime& runtime, Archive& archive, const LogState& point,
                         std::vector<std::string>& damage);

// With `kNew`, the cluster forgets the nodes that it had, instead of waiting for them.
enum class RecoveredNodes : std::uint8_t { kSame, kNew };

// The state in which a new life of the cluster begins, given a recovery point.
LogState BeginEra(LogState state, std::uint32_t era, std::uint64_t life, RecoveredNodes nodes);

// Stores that state as a recovery point, and then as the beginning of an empty log.
Task<Status> SeedEra(LogStore& log, Archive& archive, const LogState& seed);

// Fails with kAlreadyExists, as `RecoverLog` would, if it is not.
Task<Status> CheckLogIsEmpty(LogStore& log);

// Whether a cluster is running on it. Unless it is a backup or a standby, that takes some seconds
// to rule out.
Task<Result<bool>> IsInUse(Archive& archive, std::uint64_t cluster_id);

// Seeds an empty log from the newest sound recovery point, as a new life of the cluster, and fences
// the earlier ones. Suspends all users, and deletes nothing. Fails with kAlreadyExists if the log
// is not empty or the cluster still runs, and with kDataLoss if there is `damage`. It may be run
// again after a failure.
Task<Result<Recovery>> RecoverLog(Runtime& runtime, LogStore& log, Archive& store,
                                  IfDamaged if_damaged = IfDamaged::kFail,
                                  RecoveredNodes nodes = RecoveredNodes::kSame);

// Lines for the operator.
std::string ToString(const Recovery& recovery);

}  // namespace upwell
