// The calls that clients make. Those between nodes, in peer_methods.h, are numbered from 100.
#pragma once

#include "wire/messages.pb.h"
#include "wire/method.h"

namespace upwell {

using MapMethod = Method<1, pb::MapRequest, pb::MapResponse, Access::kRead, Channel::kControl>;
using DescribeMethod =
    Method<2, pb::DescribeRequest, pb::DescribeResponse, Access::kRead, Channel::kControl>;
using ReadMethod = Method<3, pb::ReadRequest, pb::ReadResponse, Access::kRead, Channel::kRead,
                          IfAbandoned::kCancel>;
using HintMethod = Method<4, pb::HintRequest, pb::Empty, Access::kRead, Channel::kRead>;
using StageMethod = Method<5, pb::StageRequest, pb::StageResponse, Access::kWrite, Channel::kBulk>;
// Readers commit too, to take and release snapshots. The log checks each change against its rights.
using CommitMethod = Method<6, pb::Change, pb::CommitResponse, Access::kRead, Channel::kControl>;
using AwaitStepMethod =
    Method<8, pb::AwaitStepRequest, pb::AwaitStepResponse, Access::kRead, Channel::kControl>;
using RenewMethod = Method<9, pb::RenewRequest, pb::Empty, Access::kRead, Channel::kControl>;
using StatusMethod = Method<10, pb::Empty, pb::StatusResponse, Access::kRead, Channel::kControl>;
using AdminMethod =
    Method<11, pb::AdminRequest, pb::AdminResponse, Access::kAdmin, Channel::kControl>;
using EvictMethod =
    Method<12, pb::EvictRequest, pb::EvictResponse, Access::kAdmin, Channel::kControl>;
using UsersMethod =
    Method<30, pb::UsersRequest, pb::UsersResponse, Access::kAdmin, Channel::kControl>;
inline constexpr int kHoldsPerWindow = 6;
using HoldMethod = Method<70, pb::HoldRequest, pb::HoldResponse, Access::kWrite, Channel::kControl>;
using AwaitNameMethod =
    Method<71, pb::AwaitNameRequest, pb::AwaitStepResponse, Access::kRead, Channel::kControl>;

}  // namespace upwell
