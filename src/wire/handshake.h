// How the two ends of a connection agree on a version of the wire.
#pragma once

#include "base/release.h"
#include "upwell/result.h"

namespace upwell {

// The newest version that both speak. A failure says which side to upgrade.
Result<std::uint8_t> AgreeOnVersion(WireVersions caller, WireVersions node);

}  // namespace upwell
