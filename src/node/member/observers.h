// Gets and gives second opinions on members that the committer does not hear.
#pragma once

#include <optional>
#include <vector>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "placement/failure_detector.h"
#include "rpc/caller.h"
#include "rpc/reply.h"
#include "wire/probe_method.h"

namespace upwell {

// A silence may be the committer's own: its link, or a backlog on its sockets.
class Observers {
 public:
  Observers(const LogView& log, const NodeOptions& options, Caller& caller)
      : log_(log), options_(options), caller_(caller) {}

  // The best that any of `observers` finds of `suspect`. Nothing if none of them says. It takes
  // less than half a failure timeout.
  Task<std::optional<Observation>> Hear(MemberId suspect, std::vector<MemberId> observers);

  Answered<ProbeMethod> Probe(const pb::ProbeRequest& request);

 private:
  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
};

}  // namespace upwell
