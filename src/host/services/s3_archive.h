// The archive as objects in S3.
#pragma once

#include <memory>
#include <string_view>

#include "host/host_runtime.h"
#include "runtime/archive.h"

namespace upwell {

// Takes "bucket" or "bucket/prefix". Checks that there are keys, but sends nothing yet.
Result<std::unique_ptr<Archive>> OpenS3Archive(HostRuntime& runtime, std::string_view path,
                                               Duration patience);

}  // namespace upwell
