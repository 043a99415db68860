// Copies the log out of the directory of one etcd member, when the others' data is lost.
#pragma once

#include <filesystem>

#include "config/node_setup.h"

namespace upwell {

// `target` must be empty. Gives the number of the last batch. The member's data stays as it is.
// That member may have lagged, which the nodes tell from their bookmarks.
Task<Result<std::uint64_t>> SalvageLog(HostRuntime& runtime, const NodeSetup& setup,
                                       std::filesystem::path data_dir, LogStore& target);

}  // namespace upwell
