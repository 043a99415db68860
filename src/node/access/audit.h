// Says who deleted, replaced, dropped or released what.
#pragma once

#include <string>
#include <vector>

#include "node/replica/log_view.h"

namespace upwell {

// One phrase for each edit of an accepted change that the audit covers, such as `deleted "ocean"`.
// `catalog` is the one after the change.
std::vector<std::string> AuditedDeeds(const pb::Change& change, const Catalog& catalog);

// Writes them to this node's own log. Every node does, so that losing one machine loses no line.
void Audit(const LogView& log, const AppliedRecord& applied);

}  // namespace upwell
