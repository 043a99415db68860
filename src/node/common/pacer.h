// Keeps a burst of writes from standing between a read and its answer.
#pragma once

#include <algorithm>

#include "base/scheduler.h"
#include "base/semaphore.h"

namespace upwell {

// Tasks run in the order in which they woke, and a step wakes thousands at once. Those that pass
// here go on only a few at a time, and the node looks at its sockets in between. So a read, a
// heartbeat or a barrier waits for a few writes' work, and not for the whole burst's.
class Pacer {
 public:
  // First come, first served.
  Task<> Turn() {
    const Semaphore::Permit turn = co_await turns_.Acquire();
    co_await Yield();
  }

  // Each look at the sockets finds requests from some of the members that this node leads. Writes
  // would get ever less of its time as the cluster grew, unless their turns grew too.
  void SetMembersLed(std::int64_t members) {
    turns_.SetCapacity(std::max(kTurnsPerRound, members / 2));
  }

 private:
  static constexpr std::int64_t kTurnsPerRound = 16;

  Semaphore turns_{kTurnsPerRound};
};

}  // namespace upwell
