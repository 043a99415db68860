// The calls by which a node works on a writer's behalf.
#pragma once

#include "wire/forward_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

using ForwardedStageMethod = PeerMethod<230, pb::ForwardedStage, pb::StageResponse, Channel::kBulk>;
// Not by the control connection, where a step's burst would delay the heartbeats.
using ForwardedCommitMethod =
    PeerMethod<231, pb::ForwardedCommit, pb::CommitResponse, Channel::kRead>;
using CombineMethod =
    Method<73, pb::CombineRequest, pb::CombineResponse, Access::kWrite, Channel::kBulk>;

}  // namespace upwell
