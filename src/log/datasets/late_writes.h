// Says which attempt a late variable's write is of. The log cannot see what cells were computed
// from, so it goes by what their writer says that it has read.
#pragma once

#include "log/datasets/attempt_book.h"

namespace upwell {

// A model that has taken a withdrawn step by its time may write its late variables first. So such a
// write begins the attempt for that variable. Call before it is counted. Requires an open run.
void BeginLateWrite(const Range& steps, AttemptBook::Run& run, AttemptSheet& late);

// Call after all writes. What comes from a step that the model has yet to write again is outdated
// with that step. If the model has done so since the read, the change is refused.
Status FollowReads(const Catalog& before, const CommittedWrite& write, AttemptBook& book);

}  // namespace upwell
