// Sends heartbeats to the committer, and takes its place when it fails.
#pragma once

#include <functional>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/member/observer.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "placement/adaptive_timeout.h"
#include "rpc/caller.h"
#include "wire/peer_methods.h"

namespace upwell {

// The nodes, or a sample of many. All choose the same ones, so two sides of a partition cannot both
// have most of them.
std::vector<NodeId> ChooseVoters(const LogState& state);

// Two committers are safe, so this only has to settle soon on one that most nodes can reach.
class Election {
 public:
  using Report = std::function<pb::HeartbeatRequest()>;
  using OnReply = std::function<void(const pb::HeartbeatResponse&)>;

  Election(const LogView& log, const NodeOptions& options, Caller& caller, Counters& counters,
           const Follower& follower, Appender& appender, AdaptiveTimeout& adaptive,
           Observer& observer, Report report, OnReply on_reply);

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

  bool MissesCommitter() const;
  // By its own last measure, this node does only what any node does with ease.
  bool IsAtEase() const { return observer_.IsAtEase(); }
  // Whether the log has long shown no sign of a committer.
  bool IsAbandoned() const;
  // The committer's last word on this node's disk. Empty unless that is far slower than most.
  const std::string& slow_disk() const { return slow_disk_; }

  // The committer before this node's term, and when it last answered at all.
  std::pair<MemberId, MonotonicTime> predecessor() const { return predecessor_; }

 private:
  Task<> Stand(bool needs_majority);
  bool RelayWillDo(const pb::HeartbeatRequest& vitals) const;
  Task<> SendHeartbeat();
  Task<bool> HasMajority();
  Duration Timeout() const { return adaptive_.Timeout(Now()); }
  Duration Turn() const;

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  std::int64_t& takeovers_;
  const Follower& follower_;
  Appender& appender_;
  AdaptiveTimeout& adaptive_;
  Observer& observer_;
  Report report_;
  OnReply on_reply_;
  MemberId committer_{};
  // Heartbeats keep pace with it, if it is shorter than this node's. At first it is the default.
  Duration committers_timeout_ = NodeOptions().failure_timeout;
  MonotonicTime last_heartbeat_ = MonotonicTime::min();  // When one was last answered.
  MonotonicTime sent_at_ = Now();                        // Of the last heartbeat.
  MonotonicTime relayed_until_ = MonotonicTime::min();
  MonotonicTime last_answer_;
  MonotonicTime late_at_ = MonotonicTime::min();  // When one last came late, without excuse.
  MonotonicTime last_led_;                        // When the committer last said that it leads.
  MonotonicTime last_record_;  // When it last showed in the log that it is alive.
  std::pair<MemberId, MonotonicTime> predecessor_;
  std::string slow_disk_;
};

}  // namespace upwell
