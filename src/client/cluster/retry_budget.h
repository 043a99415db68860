// The one allowance for all that a process sends a second time because the first was late.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"
#include "client/cluster/guarded.h"

namespace upwell {

// A second try helps against one sick node, and only adds to the load if the lateness is the
// cluster's or the process's own. So nothing is spent while several nodes are late, and what is
// spent never comes back. A broken connection or a new map needs no budget. Thread-safe.
class RetryBudget {
 public:
  // Notes that the node is late, and gives whether its request may go elsewhere too.
  bool TrySpend(NodeId late, MonotonicTime now);
  // Call for each answer that came in time.
  void NoteTimely(NodeId node);

 private:
  struct State {
    double tries = 3;  // Enough for a first read that meets a late node.
    MonotonicTime next_free_try = MonotonicTime::min();
    std::map<NodeId, MonotonicTime> late;  // When each last was.
  };

  Guarded<State> state_;
};

}  // namespace upwell
