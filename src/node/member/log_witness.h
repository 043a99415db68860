// Keeps a node that was away from taking over a log whose last members have not seen it again.
#pragma once

#include "node/common/options.h"
#include "node/replica/follower.h"
#include "rpc/caller.h"

namespace upwell {

// Only the members at the log's end can tell whether it went on, and etcd was put back since. Any
// other node waits here until one of them has started, which takes the check of its bookmark.
// `bookmarked` is the node that this disk last served.
Task<Status> AwaitLogWitness(const LogView& log, const NodeOptions& options, Caller& caller,
                             Follower& follower, NodeId bookmarked);

}  // namespace upwell
