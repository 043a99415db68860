// Asks the notaries on the reader's own thread, with no event loop in between.
#pragma once

#include <optional>

#include "rpc/inquiry.h"

namespace upwell {

// Blocks so briefly that the caller may keep Python's lock. Gives no testimony without a question,
// or if the panel is silent, far away or late.
Testimony AskNow(const std::optional<Question>& question);

}  // namespace upwell
