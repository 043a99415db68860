// Asks the notaries on the reader's own thread, with no event loop in between.
#pragma once

#include <optional>

#include "rpc/inquiry.h"

namespace upwell {

// Less than it may take to get Python's lock back from a busy thread, so the caller may keep that.
inline constexpr Duration kBriefWait = 2ms;
// For a caller that may block, and need not look for interrupts so soon.
inline constexpr Duration kBlockingWait = 50ms;

// Gives no testimony without a question, or if the panel is silent, late or too far away.
Testimony AskNow(const std::optional<Question>& question, Duration longest = kBriefWait);

}  // namespace upwell
