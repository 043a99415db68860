// Sums up what the members' last heartbeats say about each node.
#pragma once

#include <map>

#include "log/state.h"
#include "placement/heartbeat.pb.h"

namespace upwell {

// One observer's word is never enough, since the fault may be its own.
inline constexpr int kObserversToAgree = 2;
// A sick node gets no shards for this many timeouts, so that it cannot flap.
inline constexpr int kSickLeaveTimeouts = 15;

// Good for one instant. The state and the heartbeats must outlive it.
class Evidence {
 public:
  explicit Evidence(const LogState& state) : state_(state) {}

  // Requires a member in good standing.
  void Add(MemberId member, const pb::HeartbeatRequest& heartbeat);

  bool IsHeard(NodeId node) const { return heartbeats_.contains(node); }
  // How many observers, other than `except`, find the node's newest member at least this bad.
  int Count(NodeId node, pb::Sighting::Finding least, MemberId except = {}) const;

  // These two require a node that is heard.
  // Whether its work, or that of the whole cluster, would explain why it is late.
  bool IsBusy(NodeId node) const;
  // Whether a good part of its clients cannot reach it, although they reach most nodes.
  bool IsOutOfReach(NodeId node) const;

  bool AnyLacksPieces() const;

 private:
  template <typename Measure>
  double Median(Measure of_node) const;
  double Complaints(NodeId node) const;

  const LogState& state_;
  std::map<NodeId, const pb::HeartbeatRequest*> heartbeats_;
  std::multimap<MemberId, std::pair<MemberId, const pb::Sighting*>> sightings_;
};

}  // namespace upwell
