// Sums up what the members' last heartbeats say about each node.
#pragma once

#include <map>
#include <set>

#include "base/time.h"
#include "log/state/state.h"
#include "placement/complaints.h"
#include "placement/heartbeat.pb.h"

namespace upwell {

// Each node has this many observers, and observes as many.
inline constexpr int kObservers = 3;
// One observer's word is never enough, since the fault may be its own.
inline constexpr int kObserversToAgree = 2;
inline constexpr int kHeartbeatsPerTimeout = 8;
// A sick node gets no shards for this many timeouts, so that it cannot flap.
inline constexpr int kSickLeaveTimeouts = 15;
// Of machines, in the largest cluster.
inline constexpr int kMostInQuarantine = 4;

// Good for one instant. The state and the heartbeats must outlive it.
class Evidence {
 public:
  Evidence(const LogState& state, ComplaintRecord::Weights weights)
      : state_(state), weights_(std::move(weights)) {}

  // Requires a member in good standing.
  void Add(MemberId member, const pb::HeartbeatRequest& heartbeat);

  bool IsHeard(NodeId node) const { return heartbeats_.contains(node); }
  // How many observers, other than `except`, find the node's newest member at least this bad.
  // One that finds all of its subjects late, though they are heard, is late itself and has no say.
  int Count(NodeId node, pb::Sighting::Finding least, MemberId except = {}) const;
  // For how long enough observers agree that it has been silent.
  Duration SilentFor(NodeId node) const;

  // The nodes that are heard, mean to stay, are not on trial, and whose disks keep up just now.
  std::set<NodeId> Fit(Duration most_disk_lag) const;

  // These three require a node that is heard.
  // Whether it moves clearly more bytes than most.
  bool WorksMost(NodeId node) const;
  // Whether its work, or that of the whole cluster, would explain why it is late.
  bool IsBusy(NodeId node) const;
  // Whether a good part of its clients, and of their machines, cannot reach it, although they reach
  // most nodes.
  bool IsOutOfReach(NodeId node) const;

  bool AnyLacksPieces() const;

 private:
  template <typename Measure>
  double Median(Measure of_node) const;
  double Complaints(NodeId node) const;
  double ComplainingMachines(NodeId node) const;
  bool Counts(const pb::Sighting& complaint) const;
  bool ManyMeetQueues() const;
  bool BlamesAll(MemberId observer, MemberId besides) const;

  const LogState& state_;
  ComplaintRecord::Weights weights_;
  std::map<NodeId, const pb::HeartbeatRequest*> heartbeats_;
  std::multimap<MemberId, std::pair<MemberId, const pb::Sighting*>> sightings_;
};

}  // namespace upwell
