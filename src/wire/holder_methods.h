// The calls between nodes that let any of them answer a read.
#pragma once

#include "wire/holder_messages.pb.h"
#include "wire/peer_methods.h"

namespace upwell {

// 0.4.0 also has 250 and 251.
using CopyImageMethod = PeerMethod<252, pb::CopyImageRequest, pb::CopyImageResponse, Channel::kRead,
                                   IfAbandoned::kCancel>;
using ListBlocksMethod =
    PeerMethod<253, pb::ListBlocksRequest, pb::ListBlocksResponse, Channel::kBulk>;
using CopyBlockMethod =
    PeerMethod<254, pb::BlockName, pb::Empty, Channel::kBulk, IfAbandoned::kCancel>;
using ShareLoadMethod = PeerMethod<255, pb::Load, pb::Load>;
using InheritMethod = PeerMethod<256, pb::InheritRequest, pb::Empty>;

}  // namespace upwell
