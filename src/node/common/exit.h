// How a node ends.
#pragma once

#include <cstdint>

#include "base/signal.h"
#include "base/status.h"

namespace upwell {

enum class NodeExit : std::uint8_t { kStopped, kDrained };

// The first part to set it ends the node, with that result. Copies share one value.
using ExitSignal = Future<Result<NodeExit>>;

}  // namespace upwell
