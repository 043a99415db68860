#include "tiers/archive_queue.h"

#include <algorithm>
#include <bit>

namespace upwell {
namespace {

// A request costs an archive about as much as this many bytes.
constexpr std::int64_t kLeastCostBytes = 64 * kKiB;
// Besides the archive's own noise, a read may queue for this part of its time, and at least this
// long.
constexpr int kToleratedDivisor = 3;
constexpr Duration kToleratedDelay = 20ms;
constexpr int kUnfairDelayDivisor = 5;  // The same for a user who gets less than its share.
constexpr int kJitterMemory = 32;       // In reads.
// Of its own cost, a late read takes between these parts off the window.
constexpr double kLeastShrink = 0.5;
constexpr double kMostShrink = 2;
constexpr Duration kCareLasts = 1s;  // After a late read, the window grows slowly.
constexpr int kReadsToBelieveQuicker = 2;
constexpr int kReadsToBelieveSlower = 16;
constexpr int kPausedReadsToBelieveSlower = 128;
constexpr Duration kWatchPeriod = 25ms;
// On a busy node a read waits about this often for the node's own thread, which is not the
// archive's doing. Holding loads back for that would starve the cold reads.
constexpr int kLagsPerRead = 4;
constexpr int kLagMemory = 8;  // In periods.
// The archive counts as full for a while after this share of its reads queued, here or there.
constexpr double kFullShare = 0.3;
constexpr int kQueuedMemory = 8;  // In reads.
// It must go on for this long, with no pause, since a burst queues on an archive with room to
// spare.
constexpr Duration kTimeToBelieveFull = 1s;
constexpr Duration kLeastPause = 100ms;
constexpr Duration kFullLasts = 10s;
constexpr Duration kUrgencyLasts = 10s;
constexpr Duration kTricklePeriod = 2s;

}  // namespace

ArchiveQueue::ArchiveQueue() {
  window_.LimitUsers([this](const Requester& requester) {
    return shares_.LimitOf(requester, window_.capacity());
  });
}

std::int64_t ArchiveQueue::CostOf(std::int64_t bytes) { return std::max(bytes, kLeastCostBytes); }

Task<Semaphore::Permit> ArchiveQueue::Turn(std::int64_t bytes) {
  return window_.Acquire(CostOf(bytes));
}

void ArchiveQueue::NoteColdRead() {
  if (CurrentRequester().rank != Rank::kHigh) return;
  urgent_until_ = Now() + kUrgencyLasts;
  if (Now() < full_until_ && holding_back_.size() == 0) holding_back_.Spawn(HoldOthersBack());
}

Task<> ArchiveQueue::HoldOthersBack() {
  while (Now() < std::min(urgent_until_, full_until_)) {
    window_.ServeDownTo(Rank::kHigh);
    for (const MonotonicTime trickle = Now() + kTricklePeriod;
         Now() < std::min(urgent_until_, trickle);) {
      co_await SleepUntil(std::min(urgent_until_, trickle));
    }
    // One read gets through. A whole window of them would make the urgent job late again.
    const std::int64_t window = window_.capacity();
    window_.SetCapacity(std::min(window, window_.held() + last_cost_bytes_));
    window_.ServeDownTo(Rank::kLow);
    window_.ServeDownTo(Rank::kHigh);
    window_.SetCapacity(window);
  }
  window_.ServeDownTo(Rank::kLow);
}

Task<> ArchiveQueue::Watch() {
  do {
    window_.SetCapacity(window_.capacity());  // So that it looks at the users' limits again.
    const MonotonicTime due = Now() + kWatchPeriod;
    co_await SleepUntil(due);
    own_lag_ = std::max(Now() - due, own_lag_ - own_lag_ / kLagMemory);
  } while (shares_.Update(kWatchPeriod));
}

std::optional<Semaphore::Permit> ArchiveQueue::TryTurn(std::int64_t bytes) {
  if (holding_back_.size() > 0) return std::nullopt;
  return window_.TryAcquire(CostOf(bytes));
}

void ArchiveQueue::OnRead(std::int64_t bytes, Duration took) {
  const std::int64_t cost = CostOf(bytes);
  last_cost_bytes_ = cost;
  auto& [unqueued, least] = latencies_[std::bit_width(static_cast<std::uint64_t>(cost))];
  if (unqueued == Duration{}) unqueued = least = took;
  if (took < unqueued) unqueued -= (unqueued - took) / kReadsToBelieveQuicker;

  // A queue changes slowly, so the change from one read to the next is noise.
  const Duration delay = took - unqueued;
  jitter_ +=
      (std::chrono::abs(delay - std::exchange(last_delay_, delay)) - jitter_) / kJitterMemory;
  const Duration noise = jitter_ * 3 / 2 + kLagsPerRead * own_lag_;  // On average.

  // A pause that never brings a quick read shows that the archive itself has become slower.
  if (took < least) least -= (least - took) / kReadsToBelieveQuicker;
  if (shares_.pausing()) least += (took - least) / kPausedReadsToBelieveSlower;
  shares_.OnRead(CurrentRequester(), cost, took,
                 took > least + least / kUnfairDelayDivisor + noise);
  if (watching_.size() == 0) watching_.Spawn(Watch());

  const Duration tolerated = noise + std::max(unqueued / kToleratedDivisor, kToleratedDelay);
  const double lateness = Seconds(took) / Seconds(unqueued + tolerated);
  if (lateness > 1) careful_until_ = Now() + kCareLasts;
  const bool queued = lateness > 1 || (window_.contended() && holding_back_.size() == 0);
  queued_share_ += ((queued ? 1 : 0) - queued_share_) / kQueuedMemory;
  const bool paused = Now() - took > std::exchange(last_read_, Now()) + kLeastPause;
  if (paused || queued_share_ <= kFullShare) queued_since_ = Now();
  if (queued_share_ > kFullShare &&
      (Now() < full_until_ || Now() - queued_since_ >= kTimeToBelieveFull))
    full_until_ = Now() + kFullLasts;
  std::int64_t window = window_.capacity();
  if (lateness <= 1) {
    if (window_.held() > window / 2 || window_.contended())
      window += Now() < careful_until_ ? cost / 4 : cost;
  } else if (window > cost) {
    window -= static_cast<std::int64_t>(cost * std::clamp(lateness - 1, kLeastShrink, kMostShrink));
  } else {
    // The delay is not of this node's making.
    unqueued += (took - unqueued) / kReadsToBelieveSlower;
  }
  window_.SetCapacity(std::max(window, cost));
}

}  // namespace upwell
