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
// of the list, and leaves a holder alone as far as that is behind. Thread-safe.
class Holders {
 public:
  struct Choice {
    NodeId node{};
    bool detour = false;     // It is not the owner.
    pb::Spread spread = {};  // Its width is zero without advice.
  };

  // `avoided` are passed over too. Gives nothing if the holders that it tried all were. Without the
  // `first` chunk that is wanted of the shard, it chooses among the members.
  std::optional<Choice> Choose(const ClusterMap& map, const std::set<NodeId>& avoided,
                               const Layout& layout, ShardId shard,
                               const std::optional<ChunkKey>& first, ReaderId reader,
                               MonotonicTime now) const;
  // A crowd's step is dealt out in patches of a few tiles, so that each chunk is copied to few
  // helpers, and yet a small read goes to one or two.
  static ChunkKey PatchOf(const Layout& layout, ChunkKey chunk);
  bool has_advice() const { return has_advice_; }
  void NoteAdvice(const Layout& layout, const ChunkKey& chunk, const pb::Spread& advice,
                  ReaderId reader, MonotonicTime now);
  // Gives whether it came in time. The part of the wait that went on `loading` is not its node's
  // lateness, since another holder would have to load the same.
  bool NoteAnswer(NodeId node, double shed, Duration waited, Duration loading, MonotonicTime now);
  // What a node has said of its disk when a request was late. A busy one explains that and is
  // getting on, and a bad one is stuck or slow. It holds for all requests `until` then.
  enum class Disk : std::uint8_t { kUnknown, kBusy, kBad };
  void NoteDisk(NodeId node, Disk disk, MonotonicTime until);
  std::optional<Disk> DiskOf(NodeId node, MonotonicTime now) const;
  // Whether the node's last answer was late, which the next request tells it.
  bool WasLate(NodeId node, MonotonicTime now) const;

  // Whether it sheds readers.
  bool IsBehind(NodeId node, MonotonicTime now) const;

  // How long a request may take before it is late.
  Duration Patience() const;
  // Until some answer has come, there is no usual wait to compare another with.
  bool has_answers() const;
  // A hedge has overtaken a request that was `sent` then. Unless the node seems well, it is left
  // alone for a while. Gives whether it was before, too.
  bool NoteOvertaken(NodeId node, MonotonicTime sent, MonotonicTime now);

 private:
  struct Advice {
    bool Covers(std::uint32_t wanted, MonotonicTime now) const;

    std::uint32_t width = 0;
    std::uint32_t step = 0;
    MonotonicTime when;
  };
  struct Node {
    double shed = 0;  // The part of its reads that go elsewhere.
    MonotonicTime shed_until = MonotonicTime::min();
    MonotonicTime answered = MonotonicTime::min();
    bool late = false;
    MonotonicTime timely = MonotonicTime::min();  // When an answer last was.
    Disk disk = Disk::kUnknown;
    MonotonicTime disk_known_until = MonotonicTime::min();
    Duration penalty{};
    MonotonicTime overtaken = MonotonicTime::min();
  };
  struct State {
    std::uint32_t WidthFor(const Layout& layout, ChunkKey chunk, MonotonicTime now) const;
    bool IsCrowded(const ChunkKey& chunk, ReaderId reader, MonotonicTime now) const;
    double ShedBy(NodeId node, MonotonicTime now) const;

    std::map<ChunkKey, Advice> advice;  // By tile, with a step of zero.
    // The steps at which each reader was one of a crowd, oldest first. A sweep that only passes
    // them has no reason to pay for copies.
    std::map<ReaderId, std::vector<Advice>> crowds;
    std::map<NodeId, Node> nodes;
    Duration usual_wait = 20ms;  // A first read also opens its connections.
    int answers = 0;             // That `usual_wait` rests on.
  };

  Guarded<State> state_;
  std::atomic<bool> has_advice_ = false;
};

}  // namespace upwell
