// Defines nothing else, so that a test's own definition can take this file's place.
#include "base/release.h"

namespace upwell {

Release ThisRelease() { return {}; }

}  // namespace upwell
