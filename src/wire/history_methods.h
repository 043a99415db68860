// The call that lists moments, and plans a revert.
#pragma once

#include "wire/history_messages.pb.h"
#include "wire/method.h"

namespace upwell {

using HistoryMethod =
    Method<77, pb::HistoryRequest, pb::HistoryResponse, Access::kRead, Channel::kControl>;

}  // namespace upwell
