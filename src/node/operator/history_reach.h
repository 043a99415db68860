// Says for `status` how far back history reaches, and what of it has given way.
#pragma once

#include <string>

#include "log/state/state.h"

namespace upwell {

// In plain words. Empty if there are no moments, and none gave way.
std::string ReachOfHistory(const LogState& state, const Rights& rights);

}  // namespace upwell
