// Says, by the log alone, whose bookmarks count and whom a start may leave out.
#pragma once

#include <map>
#include <set>

#include "node/replica/log_view.h"

namespace upwell {

// No start uses a log that ends before the newest pulse. So it is enough that every later log names
// a node as a witness. tests/model/witnesses.pml checks these rules.
class Attendance {
 public:
  explicit Attendance(const LogView& log) : log_(log) {}

  // Call once the log's snapshot is loaded, and then for each record.
  void OnSnapshot();
  void OnRecord(const AppliedRecord& applied);

  // Whether it has been out of the cluster since before a pulse. No other node may be left out.
  bool HasMissedPulse(NodeId node) const;

  // Whether every later start waits for it, even if one disk goes back. For a node that is new, had
  // missed a pulse or has parted from another, that takes a pulse since, or a bookmark on every
  // node.
  bool IsAwaited(NodeId node) const;
  void NoteEverywhere(Version version) { everywhere_ = std::max(everywhere_, version); }

  // Whether the bookmarks of all nodes can stand in for a pulse. Just after a drain they cannot,
  // since an older log names a node that has none.
  bool AllNodesSuffice() const;

  // Where the cluster got its second machine, if no pulse has followed. Otherwise zero.
  Version unpulsed_spread() const {
    return log_.state().pulse < spread_at_ ? spread_at_ : Version{};
  }

 private:
  struct Entry {
    Version arrived{};  // Where it was new, came back after a missed pulse, or parted from another.
    Version left{};     // Zero while it is in good standing.
    NodeId beside{};    // The first node of its machine.
  };

  void NoteMachines();

  const LogView& log_;
  std::map<NodeId, Entry> nodes_;
  Version snapshot_{};  // It stands in for the versions that came before it.
  Version everywhere_{};
  std::size_t bookmarks_ = 0;  // That a commit needs.
  // Until a pulse follows this, commits would get fewer than a start on the older log counts on.
  Version bookmarks_fell_{};
  // Where a cluster of one machine got a second. A start on an older log waits for no other.
  Version spread_at_{};
  Version drained_{};
  Version old_lists_through_{};  // Before level 7, a node may be excused that has missed no pulse.
};

// Those that may have served this life of the cluster.
std::set<NodeId> Witnesses(const LogState& state);

}  // namespace upwell
