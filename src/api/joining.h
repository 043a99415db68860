// Keeps a group with dates of its own out of the window of the group that it joins, and out of
// the steps of the run that it lies in.
//
// A window goes by indices, and the log cannot read dates. So the client compares them in the
// commit that names the group or moves arrays into it, and in those that write its first two dates
// or publish those steps.
#pragma once

#include <memory>
#include <optional>

#include "upwell/upwell.h"

namespace upwell {

// Whether it is worth asking, for a caller that would need a thread for it.
bool MayJoinWindow(const Cluster::State& state, const Transaction& transaction);

// The transaction with the edits that say so. Mostly there are none.
Result<std::optional<Transaction>> ExemptOtherDates(const std::shared_ptr<Cluster::State>& state,
                                                    const Transaction& transaction);

}  // namespace upwell
