#include "node/member/reach_check.h"

namespace upwell {
namespace {

constexpr Duration kTrialTimeout = 30s;
// What the committer has said holds for this many timeouts.
constexpr int kReplyTimeouts = 3;
// After a trial that passed. The trouble then has another cause, such as a long upload.
constexpr Duration kTrialRest = 5s;

}  // namespace

Task<> ReachCheck::Run() {
  for (;; co_await Sleep(options_.failure_timeout)) {
    if (!IsWanted()) {
      passing_since_.reset();
      continue;
    }
    const MonotonicTime began = trying_since_.emplace(Now());
    const std::optional<Status> tried = co_await Within(began + kTrialTimeout, archive_.TryOut());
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

bool ReachCheck::IsWanted() const {
  return failing_since_ || Now() < asked_until_ ||
         (Now() > passed_at_ + took_ + kTrialRest && (archive_.IsLate() || has_trouble_()));
}

void ReachCheck::Report(pb::HeartbeatRequest& heartbeat) const {
  if (!failing_since_ && !passing_since_ && !trying_since_) return;
  pb::Reach& reach = *heartbeat.mutable_reach();
  reach.set_took_ns(took_.count());
  if (passing_since_) reach.set_passed_for_ns((passed_at_ - *passing_since_).count());
  if (failing_since_) {
    reach.set_failed_for_ns((Now() - *failing_since_).count());
  } else if (trying_since_) {
    // A trial may only be waiting behind this node's own transfers.
    reach.set_failed_for_ns((Now() - std::max(*trying_since_, archive_.last_transfer())).count());
  }
}

void ReachCheck::OnReply(const pb::HeartbeatResponse& reply) {
  const MonotonicTime end = Now() + kReplyTimeouts * options_.failure_timeout;
  if (reply.try_archive()) asked_until_ = end + took_;
  if (reply.lacks_archive()) archive_.GiveUpLateReadsUntil(end);
}

}  // namespace upwell
