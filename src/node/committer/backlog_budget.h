// Says how many written bytes may wait for the archive, if a flush must end within a given time.
#pragma once

#include <cstdint>

#include "base/limits.h"
#include "base/time.h"
#include "node/replica/log_view.h"

namespace upwell {

// The budget follows from how long the last checkpoints took. Every node keeps one, since any may
// become the committer.
class BacklogBudget {
 public:
  // Zero means no limit.
  explicit BacklogBudget(Duration flush_time) : flush_time_(flush_time) {}

  void OnRecord(const AppliedRecord& applied, MonotonicTime now);

  // Whether write-back should start, so that writers need not wait.
  bool IsHalfSpent() const { return Passes(budget_bytes_ / 2); }
  // Whether further writes must wait.
  bool IsSpent() const { return Passes(budget_bytes_); }

 private:
  bool Passes(double bytes) const { return flush_time_ > 0s && waiting_bytes_ > bytes; }

  Duration flush_time_;
  double budget_bytes_ = kMiB;  // Until a checkpoint has been timed.
  double waiting_bytes_ = 0;
  double checkpoint_bytes_ = 0;  // Those of them that the newest checkpoint covers.
  MonotonicTime checkpoint_began_;
};

}  // namespace upwell
