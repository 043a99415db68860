#include "node/member/reach_check.h"

namespace upwell {
namespace {

constexpr Duration kTrialTimeout = 30s;
// What the committer has said holds for this many timeouts.
constexpr int kReplyTimeouts = 3;
// After a trial that passed. The trouble then has another cause, such as a long upload.
constexpr Duration kTrialRest = 5s;
constexpr std::int64_t kLeastTrialBytes = 1;  // More would hold back uploads on a thin link.
// A node without shards has no uploads that could fail, so it keeps to its size through an
// election.
constexpr Duration kSizeLasts = 1min;

}  // namespace

Task<> ReachCheck::Run() {
  for (;; co_await Sleep(options_.failure_timeout)) {
    if (!IsWanted()) {
      passing_since_.reset();
      continue;
    }
    own_bytes_ = OwnBytes();
    const std::int64_t bytes = std::max(own_bytes_, Now() < asked_until_ ? asked_bytes_ : 0);
    if (std::exchange(tried_bytes_, bytes) < bytes) passing_since_.reset();
    const MonotonicTime began = trying_since_.emplace(Now());
    const std::optional<Status> tried =
        co_await Within(began + kTrialTimeout, archive_.TryOut(bytes));
    trying_since_.reset();
    if (tried && tried->ok()) {
      failing_since_.reset();
      passing_since_ = passing_since_.value_or(began);
      passed_at_ = began;
      took_ = Now() - began;
    } else {
      passing_since_.reset();
      failing_since_ = failing_since_.value_or(began);
    }
  }
}

// A gateway may refuse only large uploads. A trial is as large only once a small one has passed in
// vain, so an outage costs little.
std::int64_t ReachCheck::OwnBytes() const {
  if (failing_since_)
    return has_trouble_() || Now() < lacked_at_ + kSizeLasts ? own_bytes_ : kLeastTrialBytes;
  const GuardedArchive::Refusal& refusal = archive_.last_refusal();
  const MonotonicTime ended = passed_at_ + took_;
  const bool in_vain = refusal.at > ended && Now() < ended + 2 * kTrialRest;
  return std::max(in_vain ? refusal.size_bytes : 0, kLeastTrialBytes);
}

bool ReachCheck::IsWanted() const {
  return failing_since_ || Now() < asked_until_ ||
         (Now() > passed_at_ + took_ + kTrialRest && (archive_.IsLate() || has_trouble_()));
}

void ReachCheck::Report(pb::HeartbeatRequest& heartbeat) const {
  if (!failing_since_ && !passing_since_ && !trying_since_) return;
  pb::Reach& reach = *heartbeat.mutable_reach();
  reach.set_took_ns(took_.count());
  reach.set_tried_bytes(tried_bytes_);
  reach.set_own_bytes(own_bytes_);
  if (passing_since_) reach.set_passed_for_ns((passed_at_ - *passing_since_).count());
  if (failing_since_) {
    reach.set_failed_for_ns((Now() - *failing_since_).count());
  } else if (trying_since_) {
    reach.set_failed_for_ns(
        (Now() - std::max(*trying_since_, archive_.trial_excused_until())).count());
  }
}

void ReachCheck::OnReply(const pb::HeartbeatResponse& reply) {
  const MonotonicTime end = Now() + kReplyTimeouts * options_.failure_timeout;
  if (reply.try_archive()) {
    asked_until_ = end + took_;
    asked_bytes_ = reply.trial_bytes();
  }
  if (reply.lacks_archive()) {
    lacked_at_ = Now();
    archive_.GiveUpLateReadsUntil(end);
  }
}

}  // namespace upwell
