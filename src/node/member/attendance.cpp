#include "node/member/attendance.h"

#include "base/sabotage.h"
#include "node/replica/log_bookmark.h"
#include "placement/spacing.h"

namespace upwell {
namespace {

// One machine cannot outlast its own disk going back, so a start counts on nothing there.
std::size_t BookmarksNeeded(const LogState& state) {
  return SpansMachines(state) ? BookmarksWithSpare(state, state.copies()) : 0;
}

}  // namespace

std::set<NodeId> Witnesses(const LogState& state) {
  std::set<NodeId> nodes;
  for (const auto& [id, node] : state.nodes) {
    if (!node.drained && node.member != MemberId{}) nodes.insert(id);
  }
  return nodes;
}

void Attendance::OnSnapshot() {
  const LogState& state = log_.state();
  snapshot_ = state.version;
  for (const auto& [id, node] : state.nodes)
    nodes_[id] = {snapshot_, state.InGoodStanding(node.member) ? Version{} : snapshot_};
  NoteMachines();
}

void Attendance::OnRecord(const AppliedRecord& applied) {
  const LogState& state = log_.state();
  const pb::Record& record = applied.record;
  if (state.level < Level::kRelease07) old_lists_through_ = state.version;
  if (!applied.outcome.status.ok()) return;
  if (record.has_expel()) {
    nodes_[state.members.at(MemberId{record.expel()}).node].left = state.version;
  } else if (record.has_register_member()) {
    const NodeId node = state.members.at(MemberId{Raw(state.version)}).node;
    const auto [entry, is_new] = nodes_.try_emplace(node);
    auto& [arrived, left, beside] = entry->second;
    // A node that has seen it leave before the snapshot may know of a pulse that it missed.
    const bool may_be_excused =
        left <= std::max(state.pulse, snapshot_) || state.pulse < old_lists_through_;
    if (is_new || (left != Version{} && may_be_excused)) arrived = state.version;
    left = {};
    NoteMachines();
  } else if (record.drain().done()) {
    drained_ = state.version;
    NoteMachines();
  } else if (record.has_kernel_runs()) {
    NoteMachines();
  } else if (record.has_homes()) {
    bookmarks_ = BookmarksNeeded(state);  // `LogBookmark` guards this change.
  }
}

// An older log may take two nodes for one machine that are now on two.
void Attendance::NoteMachines() {
  const LogState& state = log_.state();
  const std::set<NodeId> witnesses = Witnesses(state);
  const Spacing spacing(state, witnesses);
  for (const NodeId node : witnesses) {
    const NodeId was_beside =
        std::exchange(nodes_[node].beside, spacing.machines()[spacing.MachineOf(node)]);
    if (witnesses.contains(was_beside) && spacing.MachineOf(was_beside) != spacing.MachineOf(node))
      nodes_[node].arrived = nodes_[was_beside].arrived = state.version;
  }
  const std::size_t needed = BookmarksNeeded(state);
  const std::size_t before = std::exchange(bookmarks_, needed);
  if (before > needed) bookmarks_fell_ = state.version;
  if (before == 0 && needed > 0 && state.version != snapshot_ &&
      state.shards.front().home_owner != NodeId{} && !Sabotaged("count-new-second-machine"))
    spread_at_ = state.version;
}

bool Attendance::AllNodesSuffice() const {
  const Version pulse = log_.state().pulse;
  return pulse >= spread_at_ &&
         (pulse == Version{} || pulse >= std::max(bookmarks_fell_, drained_));
}

bool Attendance::HasMissedPulse(NodeId node) const {
  const auto entry = nodes_.find(node);
  return entry != nodes_.end() && entry->second.left != Version{} &&
         entry->second.left <= log_.state().pulse;
}

bool Attendance::IsAwaited(NodeId node) const {
  const Version pulse = log_.state().pulse;
  if (pulse < spread_at_) return false;
  // Without any pulse, no start leaves a machine out.
  if (pulse == Version{} || Sabotaged("count-every-bookmark")) return true;
  const auto entry = nodes_.find(node);
  return pulse >= bookmarks_fell_ && entry != nodes_.end() && entry->second.left == Version{} &&
         entry->second.arrived <= std::max(pulse, everywhere_);
}

}  // namespace upwell
