// Notices an archive that hangs, as a hard mount does, and so never reports an error.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "base/scheduler.h"
#include "base/status.h"

namespace upwell {

// It adds up the time for which reads were under way and none was answered, so readers that give up
// early do not hide the silence.
class SilenceWatch {
 public:
  // Keep what it gives while a read is under way.
  [[nodiscard]] auto Watch() {
    Count(1);
    return absl::Cleanup([this] { Count(-1); });
  }

  void NoteAnswer(Duration took) {
    Count(0);
    silent_for_ = {};
    usual_ += (took - usual_) / kMemory;
  }

  Status trouble() const {
    const Duration since = Now() - changed_at_;
    const Duration silence = silent_for_ + (reads_ > 0 ? since : Duration{});
    if (silence < kLeastSilence + kUsualTimes * usual_ || (reads_ == 0 && since > kEvidenceLasts))
      return {};
    return {Code::kUnavailable,
            "it answers no reads; cells in memory and on disk are still served"};
  }

 private:
  static constexpr Duration kLeastSilence = 2s;
  static constexpr int kUsualTimes = 4;
  static constexpr int kMemory = 16;  // In reads.
  static constexpr Duration kEvidenceLasts = 10s;

  void Count(int change) {
    const MonotonicTime now = clock_.Now();
    if (reads_ > 0) silent_for_ += now - changed_at_;
    changed_at_ = now;
    reads_ += change;
  }

  const Scheduler& clock_ = Scheduler::Current();
  int reads_ = 0;
  MonotonicTime changed_at_;
  Duration silent_for_{};
  Duration usual_{};
};

}  // namespace upwell
