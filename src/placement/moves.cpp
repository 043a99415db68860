#include "placement/moves.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "placement/homes.h"

namespace upwell {
namespace {

// Up to two nodes: the homes, then those that already have the shard, then the least busy. The
// second is as far from the first as any usable node.
std::vector<NodeId> Wanted(const ShardEntry& shard, const Spacing& spacing,
                           std::map<NodeId, int>& seats_of_usable) {
  std::vector<NodeId> wanted;
  const auto consider = [&](NodeId node) {
    if (wanted.size() == 2 || !seats_of_usable.contains(node)) return;
    if (wanted.empty() || (node != wanted.front() && !spacing.CanImprove(wanted.front(), node)))
      wanted.push_back(node);
  };
  consider(shard.home_owner);
  consider(shard.home_second);
  for (const pb::Role role : {pb::ROLE_SERVING, pb::ROLE_JOINING}) {
    for (const Seat& seat : shard.write_set) {
      if (seat.role == role) consider(seat.node);
    }
  }
  while (wanted.size() < std::min<std::size_t>(2, seats_of_usable.size())) {
    const auto stand_in = std::ranges::min_element(seats_of_usable, {}, [&](const auto& node) {
      return std::pair(wanted.empty() ? 0 : spacing.Clash(wanted.front(), node.first), node.second);
    });
    ++stand_in->second;
    wanted.push_back(stand_in->first);
  }
  return wanted;
}

}  // namespace

pb::Move MoveOf(ShardId shard, const Seat& seat, pb::Role role) {
  pb::Move move;
  move.set_shard(Raw(shard));
  move.set_member(Raw(seat.member));
  move.set_role(role);
  move.set_answers(Raw(seat.since));
  return move;
}

std::vector<pb::Move> PlanMoves(const LogState& state, const std::set<NodeId>& usable) {
  std::map<NodeId, int> seats;
  for (const NodeId node : usable) seats[node] = 0;
  for (const ShardEntry& shard : state.shards) {
    for (const Seat& seat : shard.write_set) {
      if (usable.contains(seat.node) && seat.role != pb::ROLE_LEAVING) ++seats[seat.node];
    }
  }
  const Spacing spacing(state, usable);
  const bool apart = spacing.spans_machines();
  std::vector<pb::Move> moves;
  for (std::uint32_t id = 0; id < state.shards.size(); ++id) {
    const ShardEntry& shard = state.shards[id];
    if (shard.home_owner == NodeId{}) continue;
    const std::vector<NodeId> wanted = Wanted(shard, spacing, seats);
    UPWELL_CHECK(
        wanted.size() < 2 ||
            (wanted[0] != wanted[1] && !(apart && state.ShareMachine(wanted[0], wanted[1]))),
        "shard {} would have both copies on nodes {} and {}", id, Raw(wanted[0]), Raw(wanted[1]));
    int serving = 0;
    for (const NodeId node : wanted) {
      const MemberId member = state.nodes.at(node).member;
      if (const Seat* seat = shard.SeatOf(member)) {
        serving += seat->role == pb::ROLE_SERVING ? 1 : 0;
      } else {
        moves.push_back(MoveOf(ShardId{id}, {.member = member}, pb::ROLE_JOINING));
      }
    }
    if (serving < 2) continue;
    for (const Seat& seat : shard.write_set) {
      if (seat.role != pb::ROLE_LEAVING && std::ranges::count(wanted, seat.node) == 0) {
        moves.push_back(MoveOf(ShardId{id}, seat, pb::ROLE_LEAVING));
      }
    }
  }
  return moves;
}

}  // namespace upwell
