// What `unpublish` makes of the marks of log/datasets/attempts.h, and how an array that joins a run
// amid its restart gets them.
#pragma once

#include "log/datasets/attempt_book.h"

namespace upwell {

// Comes before all else that the change does to the marks.
void AskForAttempts(const LogState& state, const Catalog& after, const pb::Change& change,
                    AttemptBook& book);

// For a revert of `name`, which brings back cells with their marks. If the rest of their run has
// restarted since, they join that restart. `book` must have `after` for both of its catalogs.
void JoinRevertedArrays(const LogState& state, const Catalog& after, const std::string& name,
                        AttemptBook& book);

}  // namespace upwell
