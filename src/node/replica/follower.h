// Brings batches to a node's copy of the log: from the committer, or from etcd if that fails.
#pragma once

#include "node/common/exit.h"
#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/replica/replica.h"
#include "rpc/caller.h"
#include "runtime/log_store.h"
#include "wire/peer_methods.h"

namespace upwell {

// A log that is broken, or trimmed past this node, ends the node.
class Follower {
 public:
  Follower(const LogView& log, const NodeOptions& options, LogStore& log_store, Caller& caller,
           ExitSignal& exit, Replica& replica)
      : log_(log),
        options_(options),
        log_store_(log_store),
        caller_(caller),
        exit_(exit),
        replica_(replica) {}

  Task<> Run();

  // Asks the committer once, and applies the log as far as its answer says.
  Task<Status> Follow(pb::FollowRequest::Wait wait, Duration timeout);
  // A barrier straight from etcd, shared with nobody.
  Task<Status> DirectBarrier();

  // How often a member renews its lease. It also polls the committer at least that often.
  Duration RenewalPeriod() const;

 private:
  Task<Status> ReadThrough(std::uint64_t end);

  const LogView& log_;
  const NodeOptions& options_;
  LogStore& log_store_;
  Caller& caller_;
  ExitSignal& exit_;
  Replica& replica_;
};

}  // namespace upwell
