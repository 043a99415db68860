// Takes, finds, renews and releases snapshots.
#pragma once

#include <string>
#include <vector>

#include "client/cluster/client.h"
#include "upwell/info.h"

namespace upwell {

// Of `array`, or if that is zero, of `group` with all below it. Without a `name` it gets a random
// one, and ends unless it is renewed: see `ClusterView::Hold`.
Task<Result<SnapshotInfo>> TakeSnapshot(Client& client, ArrayId array, std::string group = {},
                                        std::string name = {}, bool* in_doubt = nullptr);
Task<Status> ReleaseSnapshot(Client& client, SnapshotInfo snapshot, bool* in_doubt = nullptr);

Task<Result<std::vector<SnapshotInfo>>> ListSnapshots(Client& client);
Task<Result<SnapshotInfo>> FindSnapshot(Client& client, std::string name);

// Keeps the snapshots that the view holds from ending. Never returns.
Task<> RenewSnapshots(Client& client);

}  // namespace upwell
