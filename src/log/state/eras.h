// Each recovery begins an era, whose versions lie above all of the one before.
#pragma once

#include "base/ids.h"

namespace upwell {

inline Version FirstVersionOfEra(std::uint32_t era) { return Version{std::uint64_t{era} << 48}; }
inline std::uint32_t EraOf(Version version) {
  return static_cast<std::uint32_t>(Raw(version) / Raw(FirstVersionOfEra(1)));
}

}  // namespace upwell
