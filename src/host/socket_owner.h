// Asks the kernel whose socket a local connection has reached.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>

#include "upwell/result.h"

namespace upwell {

// The Unix users who may listen on a loopback port, besides root and this process's own. Without a
// value, anybody may.
using NodeUsers = std::optional<std::set<uid_t>>;

// In a directory of credentials: the numbers of those users, one on each line.
inline constexpr const char* kNodeUsersFile = "node-users";

// Fails with kUnavailable if the connected socket `fd` leads over loopback to anybody else's.
Status CheckListener(int fd, const NodeUsers& users, const std::string& address);

}  // namespace upwell
