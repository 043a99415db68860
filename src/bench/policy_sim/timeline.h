// Simulated time, and the devices that take it.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <random>

#include "base/scheduler.h"

namespace upwell::bench {

class Timeline final : public Scheduler {
 public:
  MonotonicTime Now() const override { return now_; }

  // Returns false if no task is left to run.
  bool RunNext() {
    if (NextWake() == kNever) return false;
    now_ = std::max(now_, NextWake());
    RunReady();
    return true;
  }

 private:
  MonotonicTime now_{};
};

// Any number of requests wait out the latency together, and then share the bandwidth in turn.
class Device {
 public:
  // A rate of zero is unlimited. `jitter` is the median of a random delay, with an exponential
  // tail, that each transfer takes besides.
  Device(Duration latency, std::int64_t rate_bytes_per_s, Duration jitter = {})
      : latency_(latency), rate_bytes_per_s_(rate_bytes_per_s), jitter_(jitter) {}

  // Returns when a transfer that is asked for `now` ends.
  MonotonicTime Transfer(std::int64_t bytes, MonotonicTime now) {
    busy_until_ = std::max(busy_until_, now + latency_);
    if (rate_bytes_per_s_ > 0) busy_until_ += bytes * Duration(1s) / rate_bytes_per_s_;
    const double medians = -std::log2(static_cast<double>(random_()) / std::minstd_rand::max());
    return busy_until_ + std::chrono::duration_cast<Duration>(medians * jitter_);
  }

 private:
  Duration latency_;
  std::int64_t rate_bytes_per_s_;
  Duration jitter_;
  std::minstd_rand random_{1};
  MonotonicTime busy_until_{};
};

}  // namespace upwell::bench
