// Finds the IP addresses of a name.
#pragma once

#include <netdb.h>

#include "host/address.h"
#include "runtime/runtime.h"

namespace upwell {

using Resolved = std::shared_ptr<const addrinfo>;

// Blocks, unless `flags` has AI_NUMERICHOST.
Result<Resolved> Resolve(const Address& address, int flags, int family = AF_UNSPEC);

// The same for "host:port", on another thread if it would block.
Task<Result<Resolved>> LookUp(Runtime& runtime, std::string address, int flags = 0,
                              int family = AF_UNSPEC);

}  // namespace upwell
