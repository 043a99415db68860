#include "placement/adaptive_timeout.h"

#include <algorithm>

#include "base/sabotage.h"

namespace upwell {
namespace {

// A barrier gets a third of the timeout, and should outlast the delays that were seen.
constexpr int kTimeoutPerDelay = 4;
// A delay of a second is forgotten in a minute, so it is still known at the next burst.
constexpr int kMemoryPerDelay = 60;
constexpr std::size_t kMembersPerStretch = 16;

}  // namespace

Duration AdaptiveTimeout::LongestTimeout() const {
  if (Sabotaged("fixed-timeout") || Sabotaged("flood-etcd")) return timeout_;
  return timeout_ * static_cast<int>(1 + members_ / kMembersPerStretch);
}

MonotonicTime AdaptiveTimeout::FadesAt(Duration delay, MonotonicTime now) const {
  return now + kMemoryPerDelay * std::clamp(delay, 0ns, LongestTimeout() / kTimeoutPerDelay);
}

void AdaptiveTimeout::NoteDelay(Duration delay, MonotonicTime now) {
  fades_at_ = std::max(fades_at_, FadesAt(delay, now));
}

void AdaptiveTimeout::NoteDelayOf(MemberId member, Duration delay, MonotonicTime now) {
  const MonotonicTime fades_at = FadesAt(delay, now);
  if (member != latest_) fades_at_ = std::max(fades_at_, std::min(fades_at, latest_fades_at_));
  if (fades_at <= latest_fades_at_) return;
  latest_ = member;
  latest_fades_at_ = fades_at;
}

Duration AdaptiveTimeout::Delay(MonotonicTime now) const {
  return (std::max(fades_at_, now) - now) / kMemoryPerDelay;
}

Duration AdaptiveTimeout::Timeout(MonotonicTime now) const {
  return std::clamp(kTimeoutPerDelay * Delay(now), timeout_, LongestTimeout());
}

}  // namespace upwell
