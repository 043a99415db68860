// The call behind `upwell lost` and `upwell repair`.
#pragma once

#include "wire/loss_messages.pb.h"
#include "wire/method.h"

namespace upwell {

using LossesMethod =
    Method<45, pb::LossesRequest, pb::LossesResponse, Access::kAdmin, Channel::kControl>;

}  // namespace upwell
