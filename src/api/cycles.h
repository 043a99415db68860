// Deletes the cycles that make way for a new one.
//
// Their dates are cells, which the log cannot read. So the log only notes that a cycle has begun,
// and the client whose commit began it does the rest before its call returns.
#pragma once

#include "api/cluster_state.h"

namespace upwell {

// Whether it is worth asking. Once an array has published a step, its later ones begin nothing.
bool MayBeginCycle(const Transaction& transaction);

// Call once such a transaction has committed. After a failure the log keeps its note, and the next
// call tries again.
void ExpireDueCycles(const std::shared_ptr<Cluster::State>& state, const Transaction& committed);

}  // namespace upwell
