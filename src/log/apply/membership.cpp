#include "log/apply/membership.h"

#include <algorithm>
#include <tuple>

#include "base/status.h"
#include "log/state/node_units.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxRememberedStarts = 256;

// An era's ids last for millions of restarts.
constexpr std::uint32_t kMaxSkippedIds = 1U << 26;

Status Outdated() { return {Code::kOutdated, "the record answers a state that has passed"}; }

// An owner's caches are warm, so it gives way only to the shard's home, once that serves.
void PutHomesFirst(Level level, ShardEntry& shard) {
  const MemberId owner = level >= Level::kRelease03 ? shard.Owner() : MemberId{};
  std::ranges::sort(shard.write_set, {}, [&](const Seat& seat) {
    return std::tuple(seat.node != shard.home_owner, seat.member != owner,
                      seat.node != shard.home_second, seat.node != shard.home_third, seat.member);
  });
}

Status Expel(LogState& state, MemberId member) {
  if (!state.InGoodStanding(member)) return Outdated();
  state.members[member].expelled_at = state.version;
  if (state.committer == member) state.committer = {};
  for (ShardEntry& shard : state.shards) {
    for (Seat& seat : shard.write_set) {
      if (seat.member == member) seat = {member, seat.node, pb::ROLE_LEAVING, state.version};
    }
  }
  return {};
}

Status Forget(LogState& state, MemberId member) {
  if (!state.members.contains(member) || state.InGoodStanding(member)) return Outdated();
  state.members.erase(member);
  for (ShardEntry& shard : state.shards) {
    std::erase_if(shard.write_set, [member](const Seat& seat) { return seat.member == member; });
  }
  return {};
}

NodeId NodeFor(const LogState& state, const pb::Register& request) {
  if (request.node() != 0) return NodeId{request.node()};
  // A drained machine may come back as a new node, once its directory is empty.
  for (auto it = state.nodes.rbegin(); it != state.nodes.rend(); ++it) {
    if (it->second.registration.address() != request.address()) continue;
    if (!it->second.drained || !request.empty_disk()) return it->first;
    break;
  }
  // After the highest number, which settings may choose, it goes round.
  NodeId id = state.nodes.empty() ? NodeId{} : state.nodes.rbegin()->first;
  while (id == NodeId{} || state.nodes.contains(id)) id = NodeId{Raw(id) + 1};
  return id;
}

Status Register(LogState& state, const pb::Register& request) {
  const NodeId id = NodeFor(state, request);
  NodeEntry& node = state.nodes[id];
  if (node.drained) return Error(Code::kPermissionDenied, "node {} was drained", Raw(id));
  if (node.member != MemberId{} && node.registration.nonce() == request.nonce()) return Outdated();
  if (state.level >= Level::kRelease04 && (node.member != MemberId{} || request.after_recovery()))
    SkipArrayIds(state, request);
  (void)Expel(state, node.member);
  node.quarantine.clear();
  NoteReboot(state, id, request);
  node.registration = request;
  node.registration.set_node(Raw(id));
  node.member = MemberId{Raw(state.version)};
  state.members[node.member] = {.node = id};
  FindUnits(state);
  if (state.level >= Level::kRelease06) {
    state.starts[state.version] = request.nonce();
    if (state.starts.size() > kMaxRememberedStarts) state.starts.erase(state.starts.begin());
  }
  return {};
}

Status Move(LogState& state, const pb::Move& move) {
  const MemberId member{move.member()};
  if (move.shard() >= state.shards.size() || !state.InGoodStanding(member)) return Outdated();
  ShardEntry& shard = state.shards[move.shard()];
  const auto seat = std::ranges::find(shard.write_set, member, &Seat::member);
  if (seat == shard.write_set.end()) {
    if (move.role() != pb::ROLE_JOINING) return Outdated();
    shard.write_set.push_back({member, state.members[member].node, move.role(), state.version});
    PutHomesFirst(state.level, shard);
    return {};
  }
  const bool allowed = (move.role() == pb::ROLE_SERVING && seat->role == pb::ROLE_JOINING) ||
                       (move.role() == pb::ROLE_LEAVING && seat->role != pb::ROLE_LEAVING) ||
                       (move.role() == pb::ROLE_LEFT && seat->role == pb::ROLE_LEAVING);
  if (!allowed || seat->since != Version{move.answers()}) return Outdated();
  seat->role = move.role();
  seat->since = state.version;
  if (move.role() == pb::ROLE_LEFT) shard.write_set.erase(seat);
  return {};
}

Status SetHomes(LogState& state, const pb::Homes& homes) {
  const int count = homes.shards_size();
  const auto is_shard = [&](std::uint32_t shard) { return shard < state.shards.size(); };
  const auto is_node = [&](std::uint32_t node) { return state.nodes.contains(NodeId{node}); };
  const bool has_thirds = state.level >= Level::kRelease05 && !homes.thirds().empty();
  const bool sets_copies = state.level >= Level::kRelease05 && homes.copies() != 0;
  if ((has_thirds &&
       (homes.thirds_size() != count || !std::ranges::all_of(homes.thirds(), is_node))) ||
      (sets_copies && homes.copies() != kFewestCopies && homes.copies() != kMostCopies) ||
      homes.owners_size() != count || homes.seconds_size() != count ||
      !std::ranges::all_of(homes.shards(), is_shard) ||
      !std::ranges::all_of(homes.owners(), is_node) ||
      !std::ranges::all_of(homes.seconds(), is_node)) {
    return {Code::kInvalidArgument, "malformed homes"};
  }
  if (sets_copies) state.found.set_copies(homes.copies());
  for (int i = 0; i < count; ++i) {
    ShardEntry& shard = state.shards[homes.shards(i)];
    shard.home_owner = NodeId{homes.owners(i)};
    shard.home_second = NodeId{homes.seconds(i)};
    shard.home_third = has_thirds ? NodeId{homes.thirds(i)} : NodeId{};
    PutHomesFirst(state.level, shard);
  }
  return {};
}

Status Drain(LogState& state, const pb::Drain& drain) {
  const NodeId id{drain.node()};
  const auto node = state.nodes.find(id);
  if (node == state.nodes.end()) {
    return Error(Code::kNotFound, "there is no node {}; `upwell status` lists them", drain.node());
  }
  if (drain.done()) {
    const auto seats_it = [id](const ShardEntry& shard) { return shard.Seats(id); };
    if (!node->second.draining || std::ranges::any_of(state.shards, seats_it)) return Outdated();
    node->second.drained = true;
    FindUnits(state);
    (void)Expel(state, node->second.member);
    return {};
  }
  const auto others = std::ranges::count_if(
      state.nodes, [id](const auto& other) { return other.first != id && !other.second.draining; });
  if (others < 2) {
    return Error(Code::kInvalidArgument,
                 "draining node {} would leave fewer than two nodes; add one first", drain.node());
  }
  node->second.draining = true;
  return {};
}

Status SetQuarantine(LogState& state, const pb::Quarantine& quarantine) {
  const auto node = state.nodes.find(NodeId{quarantine.node()});
  if (node == state.nodes.end() || node->second.member != MemberId{quarantine.member()} ||
      state.InGoodStanding(node->second.member))
    return Outdated();
  node->second.quarantine = quarantine.reason();
  return {};
}

Status ReviveKernel(LogState& state, MemberId member) {
  if (!state.InGoodStanding(member)) return Outdated();
  const NodeEntry& node = state.nodes.at(state.members.at(member).node);
  if (!node.kernel_has_ended) return Outdated();
  NoteKernelRuns(state, node.registration.boot_id());
  FindUnits(state);
  return {};
}

Status Dispatch(LogState& state, const pb::Record& record) {
  switch (record.kind_case()) {
    case pb::Record::kRegisterMember:
      return Register(state, record.register_member());
    case pb::Record::kLead:
      if (!state.InGoodStanding(MemberId{record.lead()})) return Outdated();
      state.committer = MemberId{record.lead()};
      // It cannot tell how old the positions from before it registered are, so they count as old.
      if (state.level >= Level::kRelease04)
        state.write_horizon = std::max(state.write_horizon, Version{record.lead()});
      return {};
    case pb::Record::kMove:
      return Move(state, record.move());
    case pb::Record::kExpel:
      return Expel(state, MemberId{record.expel()});
    case pb::Record::kGone:
      return Forget(state, MemberId{record.gone()});
    case pb::Record::kHomes:
      return SetHomes(state, record.homes());
    case pb::Record::kDrain:
      return Drain(state, record.drain());
    case pb::Record::kQuarantine:
      return SetQuarantine(state, record.quarantine());
    case pb::Record::kKernelRuns:
      return ReviveKernel(state, MemberId{record.kernel_runs()});
    default:
      return {Code::kInvalidArgument, "unknown record"};
  }
}

}  // namespace

Status ApplyMembership(LogState& state, const pb::Record& record) {
  UPWELL_TRY(Dispatch(state, record));
  state.map_version = state.version;
  return {};
}

std::uint64_t DigestOfStarts(const LogState& state) {
  std::uint64_t digest = 0;
  for (const auto& [id, node] : state.nodes) digest += node.registration.nonce();
  return digest;
}

void SkipArrayIds(LogState& state, const pb::Register& request) {
  state.next_array += request.skipped_ids() % kMaxSkippedIds;
}

}  // namespace upwell
