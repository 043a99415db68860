// The calls behind read-ahead. None may queue behind cells, so none uses the channel for reads.
#pragma once

#include "wire/ahead_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

// A guess that never brings cells: it says whether those held are unchanged, and renews their
// lease.
using ConfirmMethod =
    Method<60, pb::ReadRequest, pb::ReadResponse, Access::kRead, Channel::kControl>;
using RecallMethod = Method<61, pb::RecallRequest, pb::RecallResponse, Access::kRead,
                            Channel::kRecall, IfAbandoned::kCancel>;
using SpentMethod = Method<62, pb::SpentRequest, pb::Empty, Access::kRead, Channel::kControl>;
using EndLeasesMethod = PeerMethod<160, pb::EndLeasesRequest, pb::Empty>;

}  // namespace upwell
