#include "node/replica/relay_tree.h"

namespace upwell {
namespace {

// Commits wait while the committer sends the log, but not while the relays do.
constexpr std::int64_t kMostGroups = 16;

}  // namespace

const RelayTree::Place& RelayTree::place() const {
  const std::tuple key(log_.state().map_version, log_.state().committer, log_.self());
  if (std::exchange(known_for_, key) != key) place_ = WorkOut();
  return place_;
}

// Nodes that are down keep their places in the groups, so a failure changes only its own group.
RelayTree::Place RelayTree::WorkOut() const {
  const LogState& state = log_.state();
  if (std::ssize(state.members) <= limits_.direct_followers) {
    return {.branches = std::ssize(state.members)};
  }
  const std::int64_t group_nodes = std::max(
      limits_.relay_group_nodes, (std::ssize(state.nodes) + kMostGroups - 1) / kMostGroups);
  Place place;
  MemberId relay{};
  for (std::int64_t index = 0; const auto& [id, node] : state.nodes) {
    if (index++ % group_nodes == 0) relay = {};
    if (node.member == state.committer || !state.InGoodStanding(node.member)) continue;
    if (relay == MemberId{}) {
      relay = node.member;
      ++place.branches;
      place.all_relays.insert(relay);
    } else if (relay == log_.self()) {
      place.relays = true;
    } else if (node.member == log_.self()) {
      place.relay = relay;
    }
  }
  return place;
}

}  // namespace upwell
