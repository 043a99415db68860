#include "tiers/archive_queue.h"

#include <algorithm>
#include <bit>

namespace upwell {
namespace {

// A request costs an archive about as much as this many bytes.
constexpr std::int64_t kLeastCostBytes = 64 * kKiB;
// One read waits for its first byte while the other is transferred.
constexpr std::int64_t kLeastReadsInWindow = 2;
// A read is late once it has queued for as long as it takes unqueued, and at least this long.
constexpr Duration kToleratedDelay = 50ms;
// Of its own cost, a late read takes between these parts off the window.
constexpr double kLeastShrink = 0.5;
constexpr double kMostShrink = 2;
constexpr int kReadsToBelieveQuicker = 4;
constexpr int kReadsToBelieveSlower = 16;

}  // namespace

std::int64_t ArchiveQueue::CostOf(std::int64_t bytes) { return std::max(bytes, kLeastCostBytes); }

Task<Semaphore::Permit> ArchiveQueue::Turn(std::int64_t bytes) {
  return window_.Acquire(CostOf(bytes));
}

std::optional<Semaphore::Permit> ArchiveQueue::TryTurn(std::int64_t bytes) {
  return window_.TryAcquire(CostOf(bytes));
}

void ArchiveQueue::OnRead(std::int64_t bytes, Duration took) {
  const std::int64_t cost = CostOf(bytes);
  Duration& unqueued = unqueued_[std::bit_width(static_cast<std::uint64_t>(cost))];
  if (unqueued == Duration{}) unqueued = took;
  if (took < unqueued) unqueued -= (unqueued - took) / kReadsToBelieveQuicker;

  const double lateness = Seconds(took) / Seconds(unqueued + std::max(unqueued, kToleratedDelay));
  const std::int64_t least = kLeastReadsInWindow * cost;
  std::int64_t window = window_.capacity();
  if (lateness <= 1) {
    if (window_.held() > window / 2 || window_.contended()) window += cost;
  } else if (window > least) {
    window -= static_cast<std::int64_t>(cost * std::clamp(lateness - 1, kLeastShrink, kMostShrink));
  } else {
    // The delay is not of this node's making.
    unqueued += (took - unqueued) / kReadsToBelieveSlower;
  }
  window_.SetCapacity(std::max(window, least));
}

}  // namespace upwell
