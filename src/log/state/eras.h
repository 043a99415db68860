// Tells the era of a version. Each recovery begins one.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace upwell {

// Each era's versions start here, above all of the one before. So do its arrays' ids.
inline Version FirstVersionOfEra(std::uint32_t era) { return Version{std::uint64_t{era} << 48}; }
inline std::uint32_t EraOf(Version version) {
  return static_cast<std::uint32_t>(Raw(version) / Raw(FirstVersionOfEra(1)));
}

}  // namespace upwell
