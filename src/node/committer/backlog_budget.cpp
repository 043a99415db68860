#include "node/committer/backlog_budget.h"

#include <algorithm>
#include <utility>

namespace upwell {
namespace {

// A small checkpoint may fit into a cache, and so says little about a large one.
constexpr double kMaxBudgetGrowth = 4;

}  // namespace

void BacklogBudget::OnRecord(const AppliedRecord& applied, MonotonicTime now) {
  if (flush_time_ == 0s || !applied.outcome.status.ok()) return;
  if (applied.write != nullptr) {
    for (const CommittedWrite::Part& part : applied.write->parts) {
      waiting_bytes_ += static_cast<double>(part.box.cell_count()) *
                        static_cast<double>(part.array->layout->cell_bytes());
    }
  } else if (applied.record.has_checkpoint()) {
    if (checkpoint_bytes_ == 0) checkpoint_began_ = now;
    checkpoint_bytes_ = waiting_bytes_;
  } else if (applied.record.has_recoverable() && checkpoint_bytes_ > 0) {
    const double bytes = std::exchange(checkpoint_bytes_, 0);
    waiting_bytes_ -= bytes;
    const double times =
        Seconds(flush_time_) / Seconds(std::max<Duration>(now - checkpoint_began_, 1ms));
    const double in_time = bytes * std::min(times, kMaxBudgetGrowth);
    budget_bytes_ = times < 1 ? in_time : std::max(budget_bytes_, in_time);
  }
}

}  // namespace upwell
