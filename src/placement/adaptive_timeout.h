// How long a node waits for its peers: the failure timeout, stretched while the cluster is slow.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "base/time.h"

namespace upwell {

// Under load, a fixed timeout expels healthy members and sends the others to etcd, and both add to
// the load. So whatever came late, but came, shows how long a healthy peer may take, and the
// timeout stays a few times as long as that until the memory of it fades. Safety rests on none of
// this. Reads no clock.
//
// A slow etcd delays no heartbeat. So it stretches only the wait for the log, and no verdict.
class AdaptiveTimeout {
 public:
  explicit AdaptiveTimeout(Duration timeout) : timeout_(timeout) {}

  // More members have more chances to be late. Fewer than 16 get no stretch at all.
  void SetMembers(std::size_t members) { members_ = members; }

  // A delay of every member's heartbeats.
  void NoteDelay(Duration delay, MonotonicTime now);
  // One member's counts only as far as another's bears it out, so one that flaps stretches nothing.
  void NoteDelayOf(MemberId member, Duration delay, MonotonicTime now);
  void NoteLogDelay(Duration delay, MonotonicTime now);

  // What is remembered of those delays. Another node may note it.
  Duration Delay(MonotonicTime now) const;
  Duration LogDelay(MonotonicTime now) const;

  // After this much silence, a member counts as failed.
  Duration Timeout(MonotonicTime now) const;
  // For what waits on the log.
  Duration LogTimeout(MonotonicTime now) const;

 private:
  Duration LongestTimeout() const;
  Duration LongestLogTimeout() const;

  Duration timeout_;
  std::size_t members_ = 0;
  MonotonicTime fades_at_ = MonotonicTime::min();
  MonotonicTime log_fades_at_ = MonotonicTime::min();
  MemberId latest_{};  // The member with the longest delay.
  MonotonicTime latest_fades_at_ = MonotonicTime::min();
};

}  // namespace upwell
