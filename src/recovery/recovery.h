// Reopens the data in the archive after the log in etcd is lost for good.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "runtime/archive.h"
#include "runtime/log_store.h"
#include "runtime/runtime.h"

namespace upwell {

struct Recovery {
  std::uint32_t era = 0;  // The new one.
  std::string point;      // The archive object that it began from.
  Version version{};      // All commits up to this one are restored, and no later one.
  std::size_t array_count = 0;
  // In plain words: newer recovery points that are damaged, and objects that the archive lacks.
  std::vector<std::string> damage;
};

// Seeds an empty log from the newest sound recovery point, in a new era. Deletes nothing. Refuses a
// log that is not empty, with kAlreadyExists. After any other failure, it may be run again.
Task<Result<Recovery>> RecoverLog(Runtime& runtime, LogStore& log, Archive& archive);

// Lines for the operator.
std::string ToString(const Recovery& recovery);

}  // namespace upwell
