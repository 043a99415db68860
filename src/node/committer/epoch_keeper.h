// The committer's care of arrays that are still being written after the shards in use have changed.
#pragma once

#include <set>

#include "base/scope.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"

namespace upwell {

// It goes by the writes, so arrays that are finished cost nothing, however many they are.
class EpochKeeper {
 public:
  EpochKeeper(const LogView& log, Appender& appender) : log_(log), appender_(appender) {}

  // Call with each request that has committed. Gives epochs to those of its arrays that want one,
  // unless its writer could not follow them.
  void OnCommitted(const pb::Change& request);

 private:
  void Note(const pb::Change& request);
  Task<> Append();

  const LogView& log_;
  Appender& appender_;
  std::set<ArrayId> wanting_;
  Scope appending_;
};

}  // namespace upwell
