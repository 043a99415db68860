// The call that tells how much room names hold.
#pragma once

#include "base/time.h"
#include "wire/method.h"
#include "wire/usage_messages.pb.h"

namespace upwell {

// A node then answers with the shards that it has counted.
inline constexpr Duration kLongestCounting = 3s;

using UsageMethod = Method<73, pb::UsageRequest, pb::UsageResponse, Access::kRead,
                           Channel::kControl, IfAbandoned::kCancel>;

}  // namespace upwell
