// The attached files that a view of an archive reads.
#pragma once

#include <memory>

#include "host/host_runtime.h"
#include "runtime/source_store.h"

namespace upwell {

// A view runs as its only reader, so it may open whatever that user can. It opens a bucket when it
// first reads from it, so only such a read needs keys.
std::unique_ptr<SourceStore> OpenSourcesOfView(HostRuntime& runtime);

}  // namespace upwell
