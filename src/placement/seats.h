// Chooses the nodes whose notaries sit on the panel.
#pragma once

#include <vector>

#include "log/state.h"

namespace upwell {

// By node. Empty if fewer than two could sit, and reads are then to take barriers.
std::vector<pb::Notary> ChooseNotaries(const LogState& state);

}  // namespace upwell
