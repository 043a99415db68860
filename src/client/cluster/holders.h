// Chooses which of a tile's holders to ask, by the nodes' advice and by the waits that it has seen.
#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <set>

#include "base/time.h"
#include "client/cluster/cluster_map.h"
#include "client/cluster/guarded.h"
#include "grid/layout.h"
#include "wire/spread.pb.h"

namespace upwell {

// Every process computes the same list for a tile: its serving members, and then the other nodes
// from a place that the tile picks. A reader asks the owner unless nodes have advised a wider part
// of the list, and passes over a holder that was late or is shedding readers. Thread-safe.
class Holders {
 public:
  struct Choice {
    NodeId node{};
    bool detour = false;     // It is not the owner.
    pb::Spread spread = {};  // Its width is zero without advice.
  };

  // `avoided` are passed over too. Gives nothing if the holders that it tried all were. Without the
  // `first` chunk that is wanted of the shard, it chooses among the members. So it does for a
  // reader who `wants_lease`, unless that is one of a crowd.
  std::optional<Choice> Choose(const ClusterMap& map, const std::set<NodeId>& avoided,
                               const Layout& layout, ShardId shard,
                               const std::optional<ChunkKey>& first, bool wants_lease,
                               ReaderId reader, MonotonicTime now) const;
  bool has_advice() const { return has_advice_; }
  void NoteAdvice(const Layout& layout, const ChunkKey& chunk, const pb::Spread& advice,
                  MonotonicTime now);
  void NoteAnswer(NodeId node, double shed, Duration waited, MonotonicTime now);

  // How long a request may take before it is late.
  Duration Patience() const;
  // Whether the budget allows a second request for late cells.
  bool TryHedge(MonotonicTime now);
  // A hedge has overtaken the node. That costs no budget, and the node is passed over for a while.
  // Gives whether it was late before, too.
  bool NoteLate(NodeId node, MonotonicTime now);

 private:
  struct Advice {
    std::uint32_t width = 0;
    std::uint32_t step = 0;
    MonotonicTime when;
  };
  struct Node {
    double shed = 0;
    MonotonicTime answered = MonotonicTime::min();
    Duration penalty{};
    MonotonicTime late_until = MonotonicTime::min();
  };
  struct State {
    std::uint32_t WidthFor(const Layout& layout, ChunkKey chunk, MonotonicTime now) const;
    double ShedBy(NodeId node, MonotonicTime now) const;

    std::map<ChunkKey, Advice> advice;  // By tile, with a step of zero.
    std::map<NodeId, Node> nodes;
    Duration usual_wait = 20ms;  // A first read also opens its connections.
    int answers = 0;             // That `usual_wait` rests on.
    double hedges = 3;           // Enough for a first read that meets a late node.
    MonotonicTime next_free_hedge = MonotonicTime::min();
  };

  Guarded<State> state_;
  std::atomic<bool> has_advice_ = false;
};

}  // namespace upwell
