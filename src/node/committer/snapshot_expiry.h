// Releases the snapshots that their clients have stopped renewing.
#pragma once

#include <map>
#include <string>

#include "node/common/options.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "rpc/reply.h"
#include "runtime/runtime.h"
#include "wire/methods.h"

namespace upwell {

class SnapshotExpiry {
 public:
  SnapshotExpiry(const LogView& log, const NodeOptions& options, Runtime& runtime,
                 Appender& appender)
      : log_(log), options_(options), runtime_(runtime), appender_(appender) {}

  // Idle while another node is the committer.
  Task<> Run();

  Answered<RenewMethod> Renew(const pb::RenewRequest& request);

 private:
  // The first question about a snapshot counts as its renewal.
  bool HasExpired(const std::string& name);
  pb::Record ReleaseOf(const std::string& name, Version version);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Appender& appender_;
  std::map<std::string, MonotonicTime> renewed_;
};

}  // namespace upwell
