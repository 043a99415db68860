// Makes loads wait for the archive here, where they can be ordered and cancelled.
#pragma once

#include <array>
#include <optional>

#include "base/scope.h"
#include "base/semaphore.h"
#include "base/units.h"
#include "tiers/user_shares.h"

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
  ArchiveQueue();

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

  // What a read takes.
  struct Latency {
    Duration unqueued{};  // Behind none of this node's other reads.
    Duration least{};     // Behind nobody's.
  };

  Task<> HoldOthersBack();
  Task<> Watch();

  UserShares shares_;
  std::int64_t last_cost_bytes_ = 0;
  // It starts small, since only a read that has not queued shows what the others add.
  Semaphore window_{kFirstWindowBytes, Semaphore::Beside::kSameOrHigherRank};
  std::array<Latency, 64> latencies_{};  // By the logarithm of a read's size.
  Duration last_delay_{};
  Duration jitter_{};
  Duration own_lag_{};       // How late this thread has lately woken.
  double queued_share_ = 0;  // Of recent reads.
  MonotonicTime last_read_ = MonotonicTime::min();
  MonotonicTime queued_since_;
  MonotonicTime careful_until_ = MonotonicTime::min();
  MonotonicTime full_until_ = MonotonicTime::min();
  MonotonicTime urgent_until_ = MonotonicTime::min();
  Scope holding_back_;
  Scope watching_;
};

}  // namespace upwell
