#include "placement/adaptive_timeout.h"

#include <algorithm>

#include "base/sabotage.h"

namespace upwell {
namespace {

// A barrier gets a third of the timeout, and should outlast the delays that were seen.
constexpr int kTimeoutPerDelay = 4;
// A delay of a second is forgotten in a minute, so it is still known at the next burst.
constexpr int kMemoryPerDelay = 60;
constexpr int kMostStretch = 5;
constexpr std::size_t kMembersPerStretch = 16;

MonotonicTime FadesAt(Duration delay, Duration longest_timeout, MonotonicTime now) {
  return now + kMemoryPerDelay * std::clamp(delay, 0ns, longest_timeout / kTimeoutPerDelay);
}

Duration Remembered(MonotonicTime fades_at, MonotonicTime now) {
  return (std::max(fades_at, now) - now) / kMemoryPerDelay;
}

}  // namespace

Duration AdaptiveTimeout::LongestTimeout() const {
  if (Sabotaged("fixed-timeout")) return timeout_;
  return timeout_ * std::min(kMostStretch, static_cast<int>(1 + members_ / kMembersPerStretch));
}

Duration AdaptiveTimeout::LongestLogTimeout() const {
  if (Sabotaged("fixed-timeout") || Sabotaged("flood-etcd")) return timeout_;
  return timeout_ * static_cast<int>(1 + members_ / kMembersPerStretch);
}

void AdaptiveTimeout::NoteDelay(Duration delay, MonotonicTime now) {
  fades_at_ = std::max(fades_at_, FadesAt(delay, LongestTimeout(), now));
  NoteLogDelay(delay, now);
}

void AdaptiveTimeout::NoteDelayOf(MemberId member, Duration delay, MonotonicTime now) {
  if (member != latest_) NoteDelay(std::min(delay, Remembered(latest_fades_at_, now)), now);
  const MonotonicTime fades_at =
      FadesAt(delay, std::max(LongestTimeout(), LongestLogTimeout()), now);
  if (fades_at <= latest_fades_at_) return;
  latest_ = member;
  latest_fades_at_ = fades_at;
}

void AdaptiveTimeout::NoteLogDelay(Duration delay, MonotonicTime now) {
  log_fades_at_ = std::max(log_fades_at_, FadesAt(delay, LongestLogTimeout(), now));
}

Duration AdaptiveTimeout::Delay(MonotonicTime now) const { return Remembered(fades_at_, now); }

Duration AdaptiveTimeout::LogDelay(MonotonicTime now) const {
  return Remembered(log_fades_at_, now);
}

Duration AdaptiveTimeout::Timeout(MonotonicTime now) const {
  return std::clamp(kTimeoutPerDelay * Delay(now), timeout_, LongestTimeout());
}

Duration AdaptiveTimeout::LogTimeout(MonotonicTime now) const {
  return std::clamp(kTimeoutPerDelay * LogDelay(now), timeout_, LongestLogTimeout());
}

}  // namespace upwell
