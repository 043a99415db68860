// Makes loads wait for the archive here, where they can be ordered and cancelled.
#pragma once

#include <array>
#include <optional>

#include "base/scope.h"
#include "base/semaphore.h"
#include "base/units.h"

namespace upwell {

// The archive serves whatever it is sent, in no useful order. So a node sends it only a window of
// bytes, just enough to keep it busy. Nobody knows the archive's rate, or what other nodes ask of
// it, so the window follows the delay: it grows while reads are prompt, and shrinks when they
// queue.
//
// A read that shares a full archive is slower, however early it was sent. So while a job of high
// priority waits for such an archive, the others get only a trickle.
class ArchiveQueue {
 public:
  // What a read counts for in the window.
  static std::int64_t CostOf(std::int64_t bytes);

  // Hold it while that many bytes are read.
  Task<Semaphore::Permit> Turn(std::int64_t bytes);
  std::optional<Semaphore::Permit> TryTurn(std::int64_t bytes);

  // The running task's requester has asked for cells that no prefetch brought in time.
  void NoteColdRead();

  // Follows each read that was answered, while its turn is still held.
  void OnRead(std::int64_t bytes, Duration took);

  std::int64_t window_bytes() const { return window_.capacity(); }

 private:
  static constexpr std::int64_t kFirstWindowBytes = 512 * kKiB;

  Task<> HoldOthersBack();

  // It starts small, since only a read that has not queued shows what the others add.
  Semaphore window_{kFirstWindowBytes, Semaphore::Beside::kSameOrHigherRank};
  std::array<Duration, 64> unqueued_{};  // What a read takes, by the logarithm of its size.
  Duration last_delay_{};
  Duration jitter_{};
  double queued_share_ = 0;  // Of recent reads.
  MonotonicTime last_read_ = MonotonicTime::min();
  MonotonicTime queued_since_;
  MonotonicTime careful_until_ = MonotonicTime::min();
  MonotonicTime full_until_ = MonotonicTime::min();
  MonotonicTime urgent_until_ = MonotonicTime::min();
  Scope holding_back_;
};

}  // namespace upwell
