// Chooses the node that a reader asks, and tells owners what a reader will want.
#pragma once

#include <optional>
#include <span>

#include "client/cluster/client.h"
#include "client/cluster/reader.h"

namespace upwell {

// The owner, unless it is suspected or `shunned`; then the next serving member. Gives nothing if
// all are shunned or none is serving.
std::optional<NodeId> ChooseNode(const ClusterView::Routes& routes, ShardId shard,
                                 std::span<const NodeId> shunned = {});

// Sends the hint to the owners that it names, except those in `told`. It waits for nothing, and
// lets the requests that are about to leave go first.
void TellOwners(Client& client, const Reader& reader, const Hint& hint,
                std::vector<NodeId> told = {});

}  // namespace upwell
