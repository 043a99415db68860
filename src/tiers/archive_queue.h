// Makes loads wait for the archive here, where they can be ordered and cancelled.
#pragma once

#include <array>
#include <optional>

#include "base/semaphore.h"
#include "base/units.h"

namespace upwell {

// The archive serves whatever it is sent, in no useful order. So a node sends it only a window of
// bytes, just enough to keep it busy. Nobody knows the archive's rate, or what other nodes ask of
// it, so the window follows the delay: it grows while reads are prompt, and shrinks when they
// queue.
class ArchiveQueue {
 public:
  // What a read counts for in the window.
  static std::int64_t CostOf(std::int64_t bytes);

  // Hold it while that many bytes are read.
  Task<Semaphore::Permit> Turn(std::int64_t bytes);
  std::optional<Semaphore::Permit> TryTurn(std::int64_t bytes);

  // Follows each read that was answered, while its turn is still held.
  void OnRead(std::int64_t bytes, Duration took);

  std::int64_t window_bytes() const { return window_.capacity(); }

 private:
  static constexpr std::int64_t kFirstWindowBytes = 16 * kMiB;

  Semaphore window_{kFirstWindowBytes, Semaphore::Beside::kSameOrHigherRank};
  std::array<Duration, 64> unqueued_{};  // What a read takes, by the logarithm of its size.
};

}  // namespace upwell
