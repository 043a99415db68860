// Says from whom each member takes the log and its barriers.
#pragma once

#include <set>

#include "node/common/node_limits.h"
#include "node/replica/log_view.h"

namespace upwell {

// In a small cluster every member follows the committer. In a large one the nodes form groups, and
// one member of each follows the committer and relays to the rest. Each node works this out from
// its own copy of the log. Nodes that disagree lose time, never safety.
class RelayTree {
 public:
  struct Place {
    MemberId relay{};  // Nobody, if this node follows the committer itself.
    bool relays = false;
    // How many members follow the committer itself.
    std::int64_t branches = 0;
    std::set<MemberId> all_relays = {};
  };

  RelayTree(const LogView& log, const NodeLimits& limits) : log_(log), limits_(limits) {}

  // This node's, as of the last batch applied.
  const Place& place() const;

 private:
  Place WorkOut() const;

  const LogView& log_;
  const NodeLimits& limits_;
  mutable Place place_;
  mutable std::tuple<Version, MemberId, MemberId> known_for_;
};

}  // namespace upwell
