#include "placement/moves.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "placement/spacing.h"
#include "placement/weights.h"

namespace upwell {
namespace {

// A node for each copy: the homes, then those that already have the shard, then the least busy.
// Each is as far from those before it as any usable node.
std::vector<NodeId> Wanted(const ShardEntry& shard, std::size_t copies, const Spacing& spacing,
                           const std::map<NodeId, std::int64_t>& burdens,
                           std::map<NodeId, int>& seats_of_usable) {
  std::vector<NodeId> wanted;
  const auto consider = [&](NodeId node) {
    if (wanted.size() < copies && seats_of_usable.contains(node) &&
        !spacing.CanImprove(wanted, node))
      wanted.push_back(node);
  };
  for (const NodeId home : shard.homes()) consider(home);
  for (const pb::Role role : {pb::ROLE_SERVING, pb::ROLE_JOINING}) {
    for (const Seat& seat : shard.write_set) {
      if (seat.role == role) consider(seat.node);
    }
  }
  while (wanted.size() < copies) {
    const auto stand_in = std::ranges::min_element(seats_of_usable, {}, [&](const auto& node) {
      return std::pair(spacing.Clash(wanted, node.first),
                       (node.second + 1) * burdens.at(node.first));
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
  const std::size_t copies = spacing.RoomFor(state.copies());
  const std::map<NodeId, std::int64_t> burdens = BurdensOfACopy(state, usable);
  std::vector<pb::Move> moves;
  for (std::uint32_t id = 0; id < state.shards.size(); ++id) {
    const ShardEntry& shard = state.shards[id];
    if (shard.home_owner == NodeId{}) continue;
    const std::vector<NodeId> wanted = Wanted(shard, copies, spacing, burdens, seats);
    std::size_t serving = 0;
    for (const NodeId node : wanted) {
      const auto machine_of = [&](NodeId any) { return spacing.MachineOf(any); };
      UPWELL_CHECK(std::ranges::count(wanted, machine_of(node), machine_of) == 1,
                   "shard {} would have two copies on the machine of node {}", id, Raw(node));
      const MemberId member = state.nodes.at(node).member;
      if (const Seat* seat = shard.SeatOf(member)) {
        serving += seat->role == pb::ROLE_SERVING ? 1 : 0;
      } else {
        moves.push_back(MoveOf(ShardId{id}, {.member = member}, pb::ROLE_JOINING));
      }
    }
    if (serving < std::max(copies, kFewestCopies)) continue;
    for (const Seat& seat : shard.write_set) {
      if (seat.role != pb::ROLE_LEAVING && std::ranges::count(wanted, seat.node) == 0) {
        moves.push_back(MoveOf(ShardId{id}, seat, pb::ROLE_LEAVING));
      }
    }
  }
  return moves;
}

}  // namespace upwell
