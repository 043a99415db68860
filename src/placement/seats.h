// Chooses the nodes whose notaries sit on the panel.
#pragma once

#include <set>

#include "log/state/state.h"

namespace upwell {

// Gives the seats, by node, and how many are spare. There are none if fewer than two could sit, and
// reads are then to take barriers. The notaries with the tokens in `deaf` are left out.
pb::Panel ChoosePanel(const LogState& state, int most_spares,
                      const std::set<std::uint64_t>& deaf = {});

}  // namespace upwell
