// The call by which a large write waits for room.
#pragma once

#include "base/time.h"
#include "wire/method.h"
#include "wire/room_messages.pb.h"

namespace upwell {

using ReserveMethod =
    Method<80, pb::ReserveRequest, pb::ReserveResponse, Access::kWrite, Channel::kControl>;

// How often a writer that holds room shows that it still runs.
inline constexpr Duration kWriterPulse = 150ms;
// The longest that a member holds a `ReserveMethod` call.
inline constexpr Duration kReserveWait = 400ms;

}  // namespace upwell
