// Keeps new clusters off an etcd that a site runs itself, and tells the older ones to leave it.
#pragma once

#include <string_view>

#include "runtime/log_store.h"

namespace upwell {

inline constexpr std::string_view kEtcdIsNotUpwells =
    "etcd is not run by `upwell etcd`, so only the archive keeps a write safe from one old disk";

// For a log that is about to begin. Members say who runs them a moment after they start, so it
// fails with kInvalidArgument only after half a minute.
Task<Status> RequireUpwellsEtcd(LogStore& log);

}  // namespace upwell
