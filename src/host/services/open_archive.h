// Opens the archive that a setting names.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "host/host_runtime.h"
#include "runtime/archive.h"

namespace upwell {

// `location` is "s3://bucket/prefix", or a directory, which the first `Put` creates.
//
// The other two make a fast archive act as a slow one, unless they are zero. `latency` comes before
// each request. The rate is one cap on reads and writes together, shared by all of this user's
// processes on this machine that name the same location.
Result<std::unique_ptr<Archive>> OpenArchive(HostRuntime& runtime, const std::string& location,
                                             std::int64_t rate_bytes_per_s = 0,
                                             Duration latency = 0ns);

}  // namespace upwell
