// What all of one client's guesses share: their turns, and what nodes have yet to hear of their
// use.
#pragma once

#include <map>

#include "base/scope.h"
#include "base/semaphore.h"
#include "client/cluster/cluster_view.h"
#include "forecast/tier.h"
#include "rpc/caller.h"
#include "wire/messages.pb.h"

namespace upwell {

// What is allowed for a busy node or thread, as during a step's burst.
inline constexpr Duration kGuessSlack = 140ms;

// Belongs to one runtime.
class Guesses {
 public:
  Guesses(Runtime& runtime, Caller& caller, ClusterView& view)
      : caller_(caller), view_(view), phase_(runtime.Random()) {}

  // Random, and fixed.
  std::uint64_t phase() const { return phase_; }

  // A reader's turn to guess, in the order of need. Under overload the queue thus forms here, where
  // it takes none of the nodes' memory and delays no real read. A turn ends by itself after a
  // while, so that guesses which wait for an archive or a sick node hold few others up.
  Task<std::shared_ptr<Scope>> AwaitTurn(MonotonicTime needed);

  // Whether a guess has lately spent much of its slack waiting for a node's disk.
  bool DisksQueue(MonotonicTime now) const { return now < disks_queue_until_; }
  // Whether one has lately outlasted its slack with no load to blame: cores or links are full.
  bool AreLate(MonotonicTime now) const { return now < late_until_; }
  // Whether guesses have lately spent much of their time waiting for disks or the archive.
  bool WaitForLoads() const;
  // For a guess that has come. `slowest` and `disk_wait` are as in `ReadBuffer`.
  void NoteFetch(Duration took, Tier slowest, Duration disk_wait, MonotonicTime now);

  // Counts a read that used this many of the node's bytes.
  void NoteRead(NodeId node, std::int64_t bytes, bool already_there);
  // That read had to wait for its guess, and for this node longest.
  void NoteWait(NodeId node, Tier tier, Duration waited);
  // Gives what the node has yet to hear of those, for the next guess to carry.
  pb::GuessUse TakeUse(NodeId node);
  // Tells the node now, since no further guess may follow.
  void Report(NodeId node);

 private:
  static constexpr std::int64_t kTurns = 24;  // With a batch each, they keep a thread busy.

  Caller& caller_;
  ClusterView& view_;
  const std::uint64_t phase_;
  std::map<NodeId, pb::GuessUse> untold_;
  MonotonicTime disks_queue_until_ = MonotonicTime::min();
  MonotonicTime late_until_ = MonotonicTime::min();
  Duration quickest_ = Duration::max();
  MonotonicTime last_fetch_{};
  double fetching_s_ = 0;  // These two fade.
  double loading_s_ = 0;
  Semaphore turns_{kTurns};
};

}  // namespace upwell
