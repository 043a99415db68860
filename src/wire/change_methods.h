// The calls by which a copy learns what has been written.
#pragma once

#include "wire/change_messages.pb.h"
#include "wire/method.h"

namespace upwell {

using LogPlaceMethod =
    Method<75, pb::LogPlaceRequest, pb::LogPlaceResponse, Access::kRead, Channel::kControl>;
using WrittenMethod = Method<76, pb::WrittenRequest, pb::WrittenResponse, Access::kRead,
                             Channel::kRead, IfAbandoned::kCancel>;

}  // namespace upwell
