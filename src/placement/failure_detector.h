// Judges, from heartbeats, which members to expel and which nodes may be given shards.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "log/state.h"
#include "placement/adaptive_timeout.h"

namespace upwell {

struct Vitals {
  bool stopping = false;  // It wants its shards moved away.
  bool disk_failed = false;
  Duration disk_lag{};  // How long its oldest write has waited for the disk.
};

// What another member finds when it tries to reach a suspect, from worst to best.
enum class Observation : std::uint8_t { kRefuses, kSilent, kAnswers };

// One term of one committer. Reads no clock. A wrong verdict costs time, never data.
class FailureDetector {
 public:
  struct Inquiry {
    MemberId suspect;
    std::vector<MemberId> observers;
  };

  // It tells `adaptive` how late the heartbeats come.
  FailureDetector(Duration timeout, AdaptiveTimeout& adaptive, MonotonicTime now)
      : timeout_(timeout), adaptive_(adaptive), last_tick_(now) {}

  void Heard(MemberId member, Vitals vitals, MonotonicTime now);
  // The member's relay has heard it. That stands in for heartbeats, but for a few timeouts at most.
  void Vouched(MemberId member, MonotonicTime now);
  // Passes on what this node knew before its term.
  void SilentSince(MemberId member, MonotonicTime since);

  // Call several times in each timeout. Time in which it was not called counts against nobody.
  std::vector<MemberId> ToExpel(const LogState& state, MonotonicTime now);

  // Call after `ToExpel`. Gives the members that have been silent for half a timeout, and who
  // should try to reach each. Until an observer has failed to, they get several timeouts.
  std::vector<Inquiry> ToAskAbout(MemberId judge, MonotonicTime now);
  void Observed(MemberId suspect, Observation observation);

  // For a member that `ToExpel` has just given, in plain words.
  std::string Charge(MemberId member, MonotonicTime now) const;

  // Call after `ToExpel`.
  std::set<NodeId> Usable(const LogState& state, MonotonicTime now) const;

  // Who should take over from a judge that is stopping or being drained, if anybody can.
  std::optional<MemberId> Successor(const LogState& state, MemberId judge, MonotonicTime now) const;

 private:
  struct Record {
    MonotonicTime last_heard;
    bool ever_heard = false;
    Vitals vitals = {};
    std::optional<MonotonicTime> asked_about = {};  // In the present silence.
    bool in_doubt = false;
    bool refuses = false;
    MonotonicTime last_heartbeat = last_heard;
  };

  bool DiskIsBad(const Record& record, Duration usual_lag, MonotonicTime now) const;

  Duration timeout_;
  AdaptiveTimeout& adaptive_;
  MonotonicTime last_tick_;
  std::size_t next_observer_ = 0;
  std::map<MemberId, Record> records_;
  std::map<MemberId, MonotonicTime> lagged_at_;  // Those whose disks have lately been slow.
  std::map<NodeId, MonotonicTime> shunned_until_;
};

}  // namespace upwell
