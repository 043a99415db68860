// Keeps a group with dates of its own out of the window of the group that it joins.
//
// A window goes by indices, and the log cannot read dates. So the client compares them in the
// commit that names the group, and in those that publish its first two steps.
#pragma once

#include <vector>

#include "upwell/upwell.h"

namespace upwell {

// Whether it is worth asking.
bool MayJoinWindow(const Transaction& transaction);

// The edits that must come before the transaction's own. Mostly there are none.
Result<std::vector<Edit>> ExemptOtherDates(const Cluster& cluster, const Transaction& transaction);

}  // namespace upwell
