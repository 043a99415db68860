// Has the log end the moments whose time has passed, and tells it of this node's memory and date.
#pragma once

#include "node/replica/appender.h"

namespace upwell {

Task<> TendHistory(const LogView& log, const NodeOptions& options, Runtime& runtime,
                   Appender& appender);

}  // namespace upwell
