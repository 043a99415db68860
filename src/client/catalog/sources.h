// Looks at source files through the nodes, and prepares the edits that attach them.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "client/cluster/client.h"
#include "upwell/source.h"
#include "upwell/transaction.h"

namespace upwell {

// See the methods of `Cluster` that have these names.
Task<Result<std::vector<SourceEntry>>> StatSources(Client& client,
                                                   std::span<const std::string> paths);
Task<Result<std::vector<SourceEntry>>> ListSource(Client& client, std::string folder);
Task<Result<std::string>> ReadSource(Client& client, std::string path, std::int64_t offset,
                                     std::int64_t size_bytes, std::string pin);
Task<Result<edit::Attach>> PrepareSource(Client& client, ArrayId array, int axis,
                                         std::span<const SourcePart> parts);
// For an array that awaits its source: the `parts` of `original`, with all that was recorded of
// them.
Task<Result<edit::Attach>> PrepareCopyOfSource(
    Client& client, ArrayId array, const ArrayEntry& original,
    std::span<const std::shared_ptr<const pb::SourcePart>> parts);
Task<Result<edit::Attach>> PrepareRefresh(Client& client, ArrayId array, bool trust_times = false);
Task<Status> ChecksumSource(Client& client, ArrayId array, std::int64_t start);
Task<Result<std::vector<AttachedFile>>> ListAttached(Client& client, ArrayId array,
                                                     std::span<const std::string> places);
Task<Result<std::vector<SourceUser>>> ListSourceUsers(Client& client);

}  // namespace upwell
