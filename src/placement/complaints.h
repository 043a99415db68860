// Remembers which machines' clients have lately complained of which members.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "log/state/state.h"
#include "placement/heartbeat.pb.h"

namespace upwell {

// A machine that is starved, or loses packets, makes all of its processes complain, now of one node
// and now of another. So they count as one witness, whose record shows what its word is worth.
// Reads no clock.
class ComplaintRecord {
 public:
  struct Weights {
    std::set<std::uint32_t> erratic;  // Machines that blame more nodes than could be taken out.
    std::set<MemberId> long_blamed;   // By another machine, without a break.
  };

  explicit ComplaintRecord(Duration timeout) : timeout_(timeout) {}

  void Note(const pb::HeartbeatRequest& heartbeat, MonotonicTime now);
  void ForgetOld(MonotonicTime now);
  Weights Weigh(const LogState& state, MonotonicTime now) const;

 private:
  struct Spell {
    MonotonicTime first;
    MonotonicTime last;
  };

  Duration timeout_;
  std::map<std::uint32_t, std::map<MemberId, Spell>> spells_;
};

}  // namespace upwell
