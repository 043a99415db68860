// Has one user's writes wait in the order in which they came, whichever processes sent them.
#pragma once

#include "base/scheduler.h"

namespace upwell {

// A queue favours the clients that have had the least. Among a model's ranks, that would keep those
// of one process behind all later comers, and a collective write waits for its last rank.
template <typename T>
Task<T> InArrivalOrder(Task<T> task) {
  Requester all_ranks = CurrentRequester();
  all_ranks.client = Requester::kOverdue + 1;
  co_return co_await OnBehalfOf(all_ranks, std::move(task));
}

}  // namespace upwell
