// Sources that lie in S3. It sends nothing but GET.
#pragma once

#include "host/services/source_places.h"

namespace upwell {

// Checks that there is a source of keys, if there are any places, but sends nothing yet.
Result<std::unique_ptr<SourceStore>> OpenS3Source(HostRuntime& runtime, SourcePlaces places);

}  // namespace upwell
