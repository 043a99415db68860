// usage and quota.
#pragma once

#include "cli/command.h"

namespace upwell {

Command UsageCommand();
Command QuotaCommand();

}  // namespace upwell
