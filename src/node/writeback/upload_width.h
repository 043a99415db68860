// Decides how many large shards write-back uploads at once while readers need the archive too.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace upwell {

// On a distant archive a shard mostly waits on round trips, so more of them take nothing from the
// readers. On a full one they would only enlarge write-back's share. The two are told apart by
// whether each shard still goes as fast as it did with fewer. Reads no clock.
class UploadWidth {
 public:
  explicit UploadWidth(std::int64_t most_shards) : most_shards_(most_shards) {}

  std::int64_t shards() const { return shards_; }

  void OnUploaded(std::int64_t bytes, MonotonicTime began, MonotonicTime now) {
    // Those that ran beside too many have said all that they can.
    if (began < narrowed_) return;
    const double rate = static_cast<double>(bytes) / Seconds(now - began + 1us);
    best_rate_ = std::max(best_rate_, rate);
    if (rate < kLeastRateShare * best_rate_) {
      shards_ = std::max<std::int64_t>(shards_ / 2, 1);
      best_rate_ = 0;
      narrowed_ = now;
    } else if (now > narrowed_ + kCareLasts) {
      shards_ = std::min(shards_ + 1, most_shards_);
    }
  }

 private:
  // Above a half, which is what a second shard leaves to each on an archive that one can fill.
  static constexpr double kLeastRateShare = 0.6;
  static constexpr Duration kCareLasts = 1min;

  std::int64_t most_shards_;
  std::int64_t shards_ = 1;
  double best_rate_ = 0;  // In bytes a second.
  MonotonicTime narrowed_ = MonotonicTime::min();
};

}  // namespace upwell
