#include "log/state/state.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "log/state/catalog_writer.h"
#include "log/state/encoding.h"
#include "log/state/node_units.h"
#include "log/state/prepared.h"

namespace upwell {
namespace {

void EncodeShard(const ShardEntry& shard, pb::State::Shard* out) {
  for (const Seat& seat : shard.write_set) {
    pb::Move* move = out->add_write_set();
    move->set_member(Raw(seat.member));
    move->set_role(seat.role);
    move->set_answers(Raw(seat.since));
  }
  out->set_home_owner(Raw(shard.home_owner));
  out->set_home_second(Raw(shard.home_second));
  out->set_home_third(Raw(shard.home_third));
  out->set_last_commit(Raw(shard.last_commit));
  out->set_revision(Raw(shard.revision));
  out->set_archived_through(Raw(shard.archived_through));
  out->set_root(shard.root);
}

Result<ShardEntry> DecodeShard(const pb::State::Shard& encoded, const LogState& state) {
  ShardEntry shard{.home_owner = NodeId{encoded.home_owner()},
                   .home_second = NodeId{encoded.home_second()},
                   .home_third = NodeId{encoded.home_third()},
                   .last_commit = Version{encoded.last_commit()},
                   .revision = Version{encoded.revision()},
                   .archived_through = Version{encoded.archived_through()},
                   .root = encoded.root()};
  for (const pb::Move& seat : encoded.write_set()) {
    const auto member = state.members.find(MemberId{seat.member()});
    if (member == state.members.end()) {
      return Error(Code::kDataLoss, "the log's state seats unknown member {}", seat.member());
    }
    shard.write_set.push_back(
        {member->first, member->second.node, seat.role(), Version{seat.answers()}});
  }
  return shard;
}

}  // namespace

const Seat* ShardEntry::SeatOf(MemberId member) const {
  const auto seat = std::ranges::find(write_set, member, &Seat::member);
  return seat == write_set.end() ? nullptr : &*seat;
}

bool ShardEntry::Seats(NodeId node) const {
  return std::ranges::count(write_set, node, &Seat::node) > 0;
}

std::int64_t ShardEntry::ServingCount() const {
  return std::ranges::count(write_set, pb::ROLE_SERVING, &Seat::role);
}

MemberId ShardEntry::Owner() const {
  const auto seat = std::ranges::find(write_set, pb::ROLE_SERVING, &Seat::role);
  return seat == write_set.end() ? MemberId{} : seat->member;
}

bool LogState::InGoodStanding(MemberId member) const {
  const auto entry = members.find(member);
  return entry != members.end() && entry->second.expelled_at == Version{};
}

bool LogState::ShareMachine(NodeId a, NodeId b) const {
  const auto one = nodes.find(a);
  const auto other = nodes.find(b);
  if (one == nodes.end() || other == nodes.end()) return false;
  if (one->second.unit != NodeId{} && one->second.unit == other->second.unit) return true;
  // Amid an upgrade only some have named theirs. The first homes may be chosen before level 3.
  if (level < Level::kRelease03 && shards.front().home_owner != NodeId{}) return false;
  const std::string& machine = one->second.registration.machine();
  return !machine.empty() && machine == other->second.registration.machine();
}

bool LogState::LacksSecondMachine(const ShardEntry& shard) const {
  const Seat* first = nullptr;
  for (const Seat& seat : shard.write_set) {
    if (seat.role == pb::ROLE_LEAVING) continue;
    if (first == nullptr) first = &seat;
    if (&seat != first && !ShareMachine(first->node, seat.node)) return false;
  }
  if (Sabotaged("two-copies-on-one-machine")) return false;
  if (!ShareMachine(shard.home_owner, shard.home_second)) return true;
  // The homes come to share a machine if one of them moves, and may stay so while others are down.
  return level >= Level::kRelease08 && std::ranges::any_of(nodes, [&](const auto& node) {
           return !node.second.draining && node.second.member != MemberId{} &&
                  !ShareMachine(shard.home_owner, node.first);
         });
}

bool LogState::HasExpired(const pb::Change& change) const {
  return Version{change.began()} < horizon || WasAskedBefore(change, write_horizon);
}

bool WasAskedBefore(const pb::Change& change, Version position) {
  if (change.asked_at() != 0) return Version{change.asked_at()} < position;
  // A client of 0.3.0 does not say when it asked to commit its tickets.
  const bool has_tickets = !change.prepared().empty() || !change.prepared_ids().empty();
  return !has_tickets && Version{change.began()} < position;
}

bool OnlyRevokes(const pb::Change& change) {
  return !WritesCells(change) && change.edits_size() == 1 && change.edits(0).has_revoke_user();
}

Status LogState::CheckOpen() const {
  if (!closed) return {};
  return {Code::kUnavailable,
          "the cluster takes no changes from `upwell close` to `upwell reopen`"};
}

Status LogState::CheckOpenFor(const pb::Change& change) const {
  const auto is_harmless = [this](const pb::Edit& edit) {
    // The last flush may need the room.
    if (edit.history().has_forget_through()) return level >= Level::kRelease06;
    if (edit.has_take_snapshot()) return !edit.take_snapshot().lasting();
    if (!edit.has_release_snapshot()) return edit.has_note_served();
    const auto* snapshot = catalog->snapshots.Get(edit.release_snapshot().name());
    return snapshot == nullptr || !(*snapshot)->lasting;
  };
  if (!closed || OnlyRevokes(change) ||
      (!WritesCells(change) && std::ranges::all_of(change.edits(), is_harmless)))
    return {};
  return CheckOpen();
}

pb::State Encode(const LogState& state) {
  pb::State out;
  out.set_format(Raw(state.level));
  *out.mutable_found() = state.found;
  out.set_version(Raw(state.version));
  out.set_last_batch(state.last_batch);
  out.set_last_checksum(state.last_checksum);
  out.set_accepted_hash(state.accepted_hash);
  out.set_horizon(Raw(state.horizon));
  out.set_committer(Raw(state.committer));
  out.set_map_version(Raw(state.map_version));
  out.set_next_array(state.next_array);
  out.set_last_freed(Raw(state.last_freed));
  out.set_recoverable(Raw(state.recoverable));
  out.set_pulse(Raw(state.pulse));
  out.set_pulse_wanted(Raw(state.pulse_wanted));
  for (const Version pulse : state.equal_pulses) out.add_equal_pulses(Raw(pulse));
  out.set_closed(state.closed);
  if (state.panel.since() != 0) *out.mutable_panel() = state.panel;
  out.set_write_horizon(Raw(state.write_horizon));
  Encode(*state.catalog, out.mutable_catalog());
  state.users.Encode(out.mutable_users());
  for (const auto& [id, node] : state.nodes) {
    pb::State::Node* encoded = out.add_nodes();
    *encoded->mutable_registration() = node.registration;
    encoded->set_member(Raw(node.member));
    encoded->set_draining(node.draining);
    encoded->set_drained(node.drained);
    encoded->set_quarantine(node.quarantine);
    encoded->set_kernel_has_ended(node.kernel_has_ended);
  }
  for (const auto& [id, member] : state.members) {
    pb::State::Member* encoded = out.add_members();
    encoded->set_id(Raw(id));
    encoded->set_node(Raw(member.node));
    encoded->set_expelled_at(Raw(member.expelled_at));
  }
  for (const ShardEntry& shard : state.shards) EncodeShard(shard, out.add_shards());
  for (const auto& [key, piece] : state.lost) Encode(*piece, out.add_lost());
  for (const auto& [key, piece] : state.damaged) Encode(*piece, out.add_damaged());
  for (const auto& [array, cells] : state.unsettled_cells) {
    out.add_unsettled_cells(Raw(array));
    out.add_unsettled_cells(cells);
  }
  for (const auto& [version, nonce] : state.starts) {
    out.add_starts(Raw(version));
    out.add_starts(nonce);
  }
  for (const auto& [array, marks] : state.write_marks) *out.add_write_marks() = marks;
  if (!state.history.empty()) *out.mutable_history() = Encode(state.history);
  out.mutable_decided()->Assign(state.decided.begin(), state.decided.end());
  std::ranges::sort(*out.mutable_decided());
  return out;
}

Result<LogState> Decode(const pb::State& state) {
  UPWELL_LET(level, LevelOfFormat(state.format(), ThisRelease().level));
  UPWELL_LET(catalog, Decode(state.catalog()));
  LogState out{.found = state.found(),
               .level = level,
               .version = Version{state.version()},
               .last_batch = state.last_batch(),
               .last_checksum = state.last_checksum(),
               .accepted_hash = state.accepted_hash(),
               .horizon = Version{state.horizon()},
               .committer = MemberId{state.committer()},
               .map_version = Version{state.map_version()},
               .next_array = state.next_array(),
               .last_freed = Version{state.last_freed()},
               .recoverable = Version{state.recoverable()},
               .pulse = Version{state.pulse()},
               .pulse_wanted = Version{state.pulse_wanted()},
               .catalog = std::make_shared<const Catalog>(std::move(catalog))};
  out.closed = state.closed();
  for (const std::uint64_t pulse : state.equal_pulses()) out.equal_pulses.push_back(Version{pulse});
  out.panel = state.panel();
  out.write_horizon = Version{state.write_horizon()};
  out.history = Decode(state.history());
  out.decided.assign(state.decided().begin(), state.decided().end());
  for (int i = 0; i + 1 < state.unsettled_cells_size(); i += 2)
    out.unsettled_cells[ArrayId{state.unsettled_cells(i)}] =
        static_cast<std::int64_t>(state.unsettled_cells(i + 1));
  for (int i = 0; i + 1 < state.starts_size(); i += 2)
    out.starts[Version{state.starts(i)}] = state.starts(i + 1);
  for (const pb::WriteMarks& marks : state.write_marks())
    out.write_marks.Set(ArrayId{marks.array()}, marks);
  for (const pb::User& user : state.users()) UPWELL_TRY(out.users.Add(user, Version{user.grant()}));
  for (const pb::State::Node& node : state.nodes()) {
    out.nodes[NodeId{node.registration().node()}] = {node.registration(), MemberId{node.member()},
                                                     node.draining(),     node.drained(),
                                                     node.quarantine(),   node.kernel_has_ended()};
  }
  for (const pb::State::Member& member : state.members()) {
    out.members[MemberId{member.id()}] = {NodeId{member.node()}, Version{member.expelled_at()}};
  }
  for (const auto& [pieces, list] :
       {std::pair(&state.lost(), &out.lost), std::pair(&state.damaged(), &out.damaged)}) {
    for (const pb::LostPiece& encoded : *pieces) {
      UPWELL_LET(piece, Decode(encoded));
      list->Set(piece.key, std::make_shared<const LostPiece>(piece));
    }
  }
  for (const pb::State::Shard& encoded : state.shards()) {
    UPWELL_LET(shard, DecodeShard(encoded, out));
    out.shards.push_back(std::move(shard));
  }
  FindUnits(out);
  return out;
}

std::uint64_t HashOf(const LogState& state) {
  LogState rest = state;
  rest.catalog = std::make_shared<const Catalog>();
  return Checksum(Encode(rest).SerializeAsString(), state.catalog->digest()) | 1U;
}

Result<Level> LevelOfFormat(std::uint32_t format, Level known) {
  if (format >= Raw(Level::kRelease01) && format <= Raw(known)) return Level{format};
  return Error(Code::kInvalidArgument,
               "the log is at level {}, and this release knows levels up to {}; upgrade Upwell",
               format, Raw(known));
}

}  // namespace upwell
