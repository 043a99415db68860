// The calls behind read-ahead. A guess itself is a `ReadMethod`.
#pragma once

#include "wire/ahead_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

using RecallMethod = Method<240, pb::RecallRequest, pb::Empty, Access::kRead, Channel::kRecall,
                            IfAbandoned::kCancel>;
// A guess at no cells. It only gives holds back and renews the session's lease.
using RenewLeaseMethod =
    Method<241, pb::ReadRequest, pb::ReadResponse, Access::kRead, Channel::kRead>;
// Answers once a guess at these cells would get a hold. It sends none of them.
using AwaitWritesMethod =
    Method<242, pb::ReadRequest, pb::Empty, Access::kRead, Channel::kControl, IfAbandoned::kCancel>;
using ConfirmMethod = Method<13, pb::ConfirmRequest, pb::Word, Access::kRead, Channel::kControl,
                             IfAbandoned::kCancel>;
// Stands at a sentry, and is answered once the cluster may go on without some other member.
using AlarmMethod = Method<243, pb::ConfirmRequest, pb::Empty, Access::kRead, Channel::kAlarm,
                           IfAbandoned::kCancel>;
using EndLeasesMethod = PeerMethod<160, pb::EndLeasesRequest, pb::Empty>;

}  // namespace upwell
