// The calls between nodes that let any of them answer a read.
#pragma once

#include "wire/holder_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

using LeaseLeftMethod = PeerMethod<250, pb::Empty, pb::LeaseLeftResponse>;

}  // namespace upwell
