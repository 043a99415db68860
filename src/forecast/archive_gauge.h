// Judges from the delay of reads whether the archive has bandwidth to spare.
#pragma once

#include <array>
#include <cstdint>

#include "base/time.h"
#include "forecast/least_latency.h"

namespace upwell {

// No node knows the archive's bandwidth, or what the others ask of it. But each sees its queue, as
// delay above the least that a read of that size ever took.
class ArchiveGauge {
 public:
  // `loading` prefetches were under way. For `sequel`, see `Policy::OnArchiveRead`.
  void OnRead(std::int64_t bytes, Duration took, int loading, MonotonicTime now,
              bool sequel = false);

  // How many prefetches may be under way when one starts that could wait. As in LEDBAT, it moves
  // by how far the delay is from a short one, so these yield to all other reads.
  // Below one, it is the share of the time for which one may be under way.
  double depth() const { return depth_; }
  // The same for one of so many bytes that a reader is about to wait for.
  int UrgentDepth(std::int64_t bytes) const;

  // The chance of being wasted that a load may run: 1 or more while reads often get through without
  // queueing, and near 0 once none does, since a wasted load then takes the place of a needed one.
  // It moves by degrees. With a switch, each prompt read let the guesses fill the queue again.
  double slack() const { return slack_; }
  bool saturated() const { return slack_ < kSaturatedSlack; }
  // Whether there is enough for loads that no forecast asks for.
  bool can_spare() const { return slack_ >= kSlackToSpare; }

 private:
  static constexpr double kSlackToSpare = 0.6;
  static constexpr double kSaturatedSlack = 0.3;

  void UpdateDepth(double delay, int loading);
  void UpdateSlack(double delay, double latencies_since_last);

  std::array<LeastLatency, 64> least_;  // By the size's logarithm.
  // Delays are multiples of the least.
  double tolerated_ = 1;  // The one that counts as none, for the last read's size.
  double mean_ = 1;
  double last_ = 1;
  double jitter_ = 0;
  double depth_ = 1;
  MonotonicTime last_read_{};
  double slack_ = 1;
};

}  // namespace upwell
