// The call by which the committer learns whether others still hear a silent member.
#pragma once

#include "wire/peer_methods.h"

namespace upwell {

using ProbeMethod = PeerMethod<170, pb::ProbeRequest, pb::ProbeResponse>;

}  // namespace upwell
