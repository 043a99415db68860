// The calls that a backup makes.
#pragma once

#include "base/time.h"
#include "base/units.h"
#include "node/operator/backup.pb.h"
#include "wire/method.h"

namespace upwell {

inline constexpr std::int64_t kMaxObjectReadBytes = 2 * kMiB;
// A backup that dies holds garbage back no longer than this.
inline constexpr Duration kSpareTime = 60s;

using ListObjectsMethod =
    Method<50, pb::ListObjectsRequest, pb::ListObjectsResponse, Access::kAdmin, Channel::kBulk>;
using ReadObjectMethod =
    Method<51, pb::ReadObjectRequest, pb::ReadObjectResponse, Access::kAdmin, Channel::kBulk>;
using SpareMethod =
    Method<52, pb::SpareRequest, pb::SpareResponse, Access::kAdmin, Channel::kControl>;

}  // namespace upwell
