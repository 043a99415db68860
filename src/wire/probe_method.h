// The calls by which a cluster learns that a node is slow or out of reach.
#pragma once

#include "wire/peer_methods.h"

namespace upwell {

using ProbeMethod = PeerMethod<170, pb::ProbeRequest, pb::ProbeResponse>;
// The same with padding, which must not hold up heartbeats.
using PaddedProbeMethod = PeerMethod<260, pb::ProbeRequest, pb::ProbeResponse, Channel::kBulk>;
// Is never answered. Nothing else is sent on its connection, so a crash closes that in good order.
using WatchMethod = PeerMethod<262, pb::Empty, pb::Empty, Channel::kWatch, IfAbandoned::kCancel>;
// A client tells any other node, and waits for no answer.
using ComplainMethod = Method<261, pb::Complaint, pb::Empty, Access::kRead, Channel::kControl>;

}  // namespace upwell
