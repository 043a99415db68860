// Waits out the leases that nodes of 0.4.0 may still take, until the last of them is upgraded.
#pragma once

#include "node/replica/log_view.h"
#include "rpc/caller.h"

namespace upwell {

// How long after a record a lease may still ignore it. Zero from level 5 on.
Duration LongestOldLease(const LogState& state);

// Waits until no lease ignores the edit at `version`.
Task<> EndOldLeases(const LogView& log, Caller& caller, Version version);

}  // namespace upwell
