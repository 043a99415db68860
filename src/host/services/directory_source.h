// Sources that lie in a file system, which every node mounts at the same path.
#pragma once

#include "host/services/source_places.h"

namespace upwell {

// Follows the links in the places' own paths now, and never again.
std::unique_ptr<SourceStore> OpenDirectorySource(HostRuntime& runtime, SourcePlaces places);

}  // namespace upwell
