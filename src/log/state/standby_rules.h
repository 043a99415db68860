// The log's rule for the record that names a standby, or says how far it has come.
#pragma once

#include "log/state/state.h"

namespace upwell {

inline constexpr std::size_t kMaxPlaceBytes = 1024;

Status ApplyStandby(LogState& state, const pb::Standby& record);

}  // namespace upwell
