// Has the nodes reduce a box, and merges what they send.
#pragma once

#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "upwell/reduction.h"

namespace upwell {

// As fresh as a read, and of one version. A very large one takes a snapshot while it lasts, so the
// process must be renewing snapshots. `shape_version` is as for `Read`.
Task<Result<Reduced>> Reduce(Client& client, Reader& reader, const Box& box,
                             const Reduction& reduction, Version shape_version = {});

}  // namespace upwell
