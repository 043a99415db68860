// Says how many written bytes may wait for the archive, if a flush must end within a given time.
#pragma once

#include <cstdint>

#include "base/counters.h"
#include "base/limits.h"
#include "base/time.h"
#include "node/replica/log_view.h"

namespace upwell {

// The budget follows from how long the last checkpoints took. Every node keeps one, since any may
// become the committer.
class BacklogBudget {
 public:
  // Zero means no limit.
  BacklogBudget(Duration flush_time, const LogView& log, Counters& counters)
      : flush_time_(flush_time), log_(log), uploaded_bytes_(counters["archive_written_bytes"]) {}

  void OnRecord(const AppliedRecord& applied, MonotonicTime now);

  // The most that write-back will store for a change, as it is logged. Zero if there is no limit.
  double BytesOf(const pb::Change& change) const;
  // Counts a commit that is on its way to the log, until this is called with the opposite sign.
  void AddQueued(double bytes) { queued_bytes_ += bytes; }

  // Whether write-back should start, so that writers need not wait.
  bool IsHalfSpent() const { return Passes(budget_bytes_ / 2); }
  // Whether further writes must wait, if they may take that part of the budget.
  bool IsSpent(double part = 1) const { return Passes(part * budget_bytes_); }

 private:
  bool Passes(double bytes) const {
    return flush_time_ > 0s && waiting_bytes_ + queued_bytes_ > bytes;
  }

  Duration flush_time_;
  const LogView& log_;
  const std::int64_t& uploaded_bytes_;  // By this node.
  std::int64_t uploaded_before_ = 0;    // At the checkpoint.
  double queued_bytes_ = 0;
  double budget_bytes_ = kMiB;  // Until a checkpoint has been timed.
  double waiting_bytes_ = 0;
  double checkpoint_bytes_ = 0;  // Those of them that the newest checkpoint covers.
  MonotonicTime checkpoint_began_;
};

}  // namespace upwell
