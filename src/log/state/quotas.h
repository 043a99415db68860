// The limits on the room of names. The log only keeps them: see node/committer/quota_keeper.h.
#pragma once

#include <string>

#include "base/persistent_map.h"
#include "log/records/records.pb.h"
#include "upwell/result.h"

namespace upwell {

// In bytes. A quota belongs to its name, whatever has that name and whether or not anything does.
using Quotas = PersistentMap<std::string, std::int64_t>;

Status ApplyQuota(const pb::Quota& quota, Quotas& quotas);

}  // namespace upwell
