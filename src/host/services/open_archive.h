// Opens the archive that a setting names.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "host/host_runtime.h"
#include "runtime/archive.h"

namespace upwell {

// For how long a request to S3 outlasts throttling and other passing faults. A command would end
// with it, whereas a node has none: it tells the failure, and tries again by itself.
inline constexpr Duration kPatienceOfCommands = 30s;

// `location` is "s3://bucket/prefix", or a directory, which the first `Put` creates.
//
// The next two make a fast archive act as a slow one, unless they are zero. `latency` comes before
// each request. The rate is one cap on reads and writes together, shared by all of this user's
// processes on this machine that name the same location.
Result<std::unique_ptr<Archive>> OpenArchive(HostRuntime& runtime, const std::string& location,
                                             std::int64_t rate_bytes_per_s = 0,
                                             Duration latency = 0ns,
                                             Duration patience = kPatienceOfCommands);

// For a running node, which must not wait for the place. A directory's path must be absolute.
Result<std::shared_ptr<Archive>> OpenPlace(HostRuntime& runtime, const std::string& location);

// The location as another process has to be told it.
std::string AbsolutePlace(const std::string& location);

}  // namespace upwell
