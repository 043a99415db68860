// waits: how long jobs waited for their reads, and for which tier.
#pragma once

#include "cli/command.h"

namespace upwell {

Command WaitsCommand();

}  // namespace upwell
