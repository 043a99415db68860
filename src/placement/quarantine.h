// Judges which nodes are alive but too sick to keep, and when they may come back.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "placement/evidence.h"

namespace upwell {

// One term of one committer. Reads no clock. A wrong verdict costs time, never data.
class Quarantine {
 public:
  Quarantine(Duration timeout, MonotonicTime now) : timeout_(timeout), last_review_(now) {}

  // Call several times in each timeout, and log what it gives. `usable` are the nodes that may be
  // given shards. A node is taken out once it has been sick for `patience`, or for longer where
  // most nodes have such spells.
  std::vector<pb::Quarantine> Review(const LogState& state, const Evidence& evidence,
                                     const std::set<NodeId>& usable, Duration patience,
                                     MonotonicTime now);

 private:
  struct Case {
    MemberId member{};
    Duration sick_for{};
    Duration worst{};  // The most that this has lately been.
    Duration term{};   // Of its last quarantine.
    MonotonicTime ends = MonotonicTime::min();
    bool is_out = false;
  };

  // For a node that is out. Gives whether it has served its term, and seems well.
  bool MayReturn(Case& record, MonotonicTime now) const;

  // How long a node must have been sick to stand out from the others.
  Duration ProofTime(const LogState& state, Duration patience) const;

  Duration timeout_;
  MonotonicTime last_review_;
  std::map<NodeId, Case> cases_;
};

}  // namespace upwell
