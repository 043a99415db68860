// The call by which a reader waits for a group's step.
#pragma once

#include "wire/group_wait.pb.h"
#include "wire/method.h"

namespace upwell {

using AwaitGroupMethod =
    Method<74, pb::AwaitGroupRequest, pb::AwaitGroupResponse, Access::kRead, Channel::kControl>;

}  // namespace upwell
