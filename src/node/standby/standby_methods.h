// The calls that keep a standby, and the one by which owners copy their shards for a backup.
#pragma once

#include "node/standby/standby.pb.h"
#include "wire/method.h"

namespace upwell {

using StandbyMethod =
    Method<53, pb::StandbyRequest, pb::StandbyResponse, Access::kAdmin, Channel::kControl>;
// A copy may end anywhere.
using BackUpShardsMethod = Method<54, pb::CopyShardsRequest, pb::CopyShardsResponse, Access::kAdmin,
                                  Channel::kBulk, IfAbandoned::kCancel>;
using UpdateStandbyMethod = Method<275, pb::CopyShardsRequest, pb::CopyShardsResponse,
                                   Access::kNode, Channel::kBulk, IfAbandoned::kCancel>;

}  // namespace upwell
