// The calls that a node makes on a writer's behalf.
#pragma once

#include "base/time.h"
#include "wire/forward_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

// The longest that the committer holds a rank's commit while it waits for the other ranks.
inline constexpr Duration kLongestGathering = 10s;

using ForwardedStageMethod = PeerMethod<230, pb::ForwardedStage, pb::StageResponse, Channel::kBulk>;
// Not by the control connection, where a step's burst would delay the heartbeats.
using ForwardedCommitMethod =
    PeerMethod<231, pb::ForwardedCommit, pb::CommitResponse, Channel::kRead>;

}  // namespace upwell
