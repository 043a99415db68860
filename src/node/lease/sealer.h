// Seals the steps that have been quiet, so that any member may lease them and keep no record of it.
#pragma once

#include <map>

#include "node/replica/appender.h"
#include "node/replica/log_view.h"

namespace upwell {

// Acts on the committer. The log refuses writes to sealed steps.
class Sealer {
 public:
  Sealer(const LogView& log, Appender& appender) : log_(log), appender_(appender) {}

  void OnWrite(const CommittedWrite& write);
  Task<> Run();
  // Opens the steps that the change writes, which takes a whole lease if any is sealed.
  Task<> Unseal(const pb::Change& change);

 private:
  struct Activity {
    std::int64_t written_below = 0;
    std::map<std::int64_t, MonotonicTime> busy_until;  // By a write's first step.
  };

  Task<> Unseal(ArrayId array, std::int64_t step);

  const LogView& log_;
  Appender& appender_;
  std::map<ArrayId, Activity> arrays_;
};

}  // namespace upwell
