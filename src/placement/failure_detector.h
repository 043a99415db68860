// Judges, from heartbeats, which members to expel and which nodes may be given shards.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/time.h"
#include "log/state/state.h"
#include "placement/adaptive_timeout.h"
#include "placement/evidence.h"

namespace upwell {

// One term of one committer. Reads no clock. A wrong verdict costs time, never data.
class FailureDetector {
 public:
  // It tells `adaptive` how late the heartbeats come.
  FailureDetector(Duration timeout, AdaptiveTimeout& adaptive, MonotonicTime now)
      : timeout_(timeout), adaptive_(adaptive), last_tick_(now) {}

  void Heard(const pb::HeartbeatRequest& heartbeat, MonotonicTime now);
  // The member's relay has heard it. That stands in for heartbeats, but for a few timeouts at most.
  void Vouched(MemberId member, MonotonicTime now);
  // Passes on what this node knew before its term.
  void SilentSince(MemberId member, MonotonicTime since);

  // From the members that have just been heard. It lasts until the next heartbeat.
  Evidence Gather(const LogState& state, MonotonicTime now) const;

  // Call several times in each timeout. Time in which it was not called counts against nobody.
  // Gives each with its charge, in plain words.
  std::map<MemberId, std::string> ToExpel(const LogState& state, MonotonicTime now);

  // Call after `ToExpel`.
  std::set<NodeId> Usable(const LogState& state, MonotonicTime now) const;

  // Whether it is stopping or being drained.
  bool Leaves(const LogState& state, MemberId member) const;
  // Whether it cannot use the archive, although another member can. Call after `ToExpel`.
  bool LacksArchive(MemberId member) const { return without_archive_.contains(member); }
  // Empty unless its disk is far slower than most. Call after `ToExpel`.
  std::string DescribeSlowDisk(MemberId member) const;
  // Whether the committer's calls have long failed at members that reach it, and that others reach.
  // Call after `ToExpel`.
  bool CannotCallOut(MonotonicTime now) const;
  // Whether its trials of the archive are wanted, since another member's fail.
  bool IsWitness(MemberId member) const { return witnesses_.contains(member); }
  // The largest upload that those others fail to make.
  std::int64_t trial_bytes() const { return trial_bytes_; }
  // Who could take over from the committer.
  std::optional<MemberId> Successor(const LogState& state, MonotonicTime now) const;

 private:
  struct Record {
    MonotonicTime last_heard;
    bool ever_heard = false;
    pb::HeartbeatRequest vitals = {};
    MonotonicTime last_heartbeat = last_heard;
  };

  bool DiskIsBad(const Record& record, MonotonicTime now) const;
  void CompareDisks(const LogState& state, const Evidence& evidence, MonotonicTime now);
  bool FailsTrials(const Record& record) const;
  bool CallsFail(const LogState& state, const Evidence& evidence) const;
  void CompareTrials(const LogState& state, MonotonicTime now);

  Duration timeout_;
  AdaptiveTimeout& adaptive_;
  MonotonicTime last_tick_;
  MonotonicTime calls_fail_since_ = kNever;
  std::map<MemberId, Record> records_;
  ComplaintRecord complaints_{timeout_};
  std::map<MemberId, MonotonicTime> lagged_at_;  // Those whose disks have lately been slow.
  std::map<NodeId, MonotonicTime> slow_since_;   // Those whose syncs are far slower than most.
  std::set<MemberId> slow_disks_;                // And have long been.
  Duration usual_sync_{};
  std::map<NodeId, MonotonicTime> shunned_until_;
  std::set<MemberId> witnesses_;
  std::int64_t trial_bytes_ = 0;
  std::set<MemberId> without_archive_;
};

}  // namespace upwell
