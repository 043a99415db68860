// Divides a machine among several nodes, since one node decides everything on one core.
#pragma once

#include <filesystem>
#include <vector>

#include "config/settings.h"

namespace upwell {

// The directories of the machine's nodes that have run before: `dir` itself, and those below it.
std::vector<std::filesystem::path> NodeDirectories(const std::filesystem::path& dir);

// The settings of each node, for a process that may use `cores`. The first keeps the machine's
// directory, addresses and id, and the others get folders below it and the ports that follow.
// Requires that the addresses have been worked out.
Result<std::vector<Settings>> DivideMachine(const Settings& machine, std::int64_t cores);

}  // namespace upwell
