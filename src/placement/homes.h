// Chooses each shard's two home nodes.
#pragma once

#include <set>
#include <vector>

#include "log/state.h"

namespace upwell {

// The changes that spread the shards evenly over `nodes`, with the two homes on different machines
// wherever there are two, and in different racks wherever racks are named. Only the shards that
// must move do. Requires at least two nodes, sorted.
pb::Homes PlanHomes(const LogState& state, const std::vector<NodeId>& nodes);

// Whether the nodes are on more than one machine.
bool SpanMachines(const LogState& state, const std::set<NodeId>& nodes);

// Whether the nodes are on one machine, while founders that may be on another have yet to join.
bool AwaitSecondMachine(const LogState& state, const std::set<NodeId>& nodes);

// Whether these nodes alone could take the cluster's writes: there are two, and they are on two
// machines if the cluster is.
bool CanTakeWrites(const LogState& state, const std::set<NodeId>& nodes);

// Whether losing one rack could take both nodes. Nodes that name no rack share none.
bool ShareRack(const LogState& state, NodeId a, NodeId b);

// Ranks the places for a shard's second copy among some nodes. It refers to both of its arguments.
class Spacing {
 public:
  Spacing(const LogState& state, const std::set<NodeId>& nodes);

  bool spans_machines() const { return spans_machines_; }
  // Higher if a smaller failure takes both: that of a rack, of the host of two containers, of a
  // machine or of a node. What all of the nodes share does not count.
  int Clash(NodeId a, NodeId b) const;
  // Whether one of the nodes would be a better partner for `first` than `second` is.
  bool CanImprove(NodeId first, NodeId second) const;

 private:
  const LogState& state_;
  const std::set<NodeId>& nodes_;
  bool spans_machines_;
  bool spans_kernels_ = false;
  bool spans_racks_ = false;
};

}  // namespace upwell
