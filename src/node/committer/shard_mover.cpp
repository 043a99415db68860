#include "node/committer/shard_mover.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "node/committer/old_leases.h"
#include "placement/homes.h"
#include "placement/moves.h"

namespace upwell {
namespace {

constexpr int kTicksPerTimeout = 20;
// About twice what a round of joins takes a member, so that it keeps up with its heartbeats.
constexpr Duration kJoinRoundPause = 200ms;

std::set<NodeId> NodesWithHomes(const LogState& state) {
  std::set<NodeId> nodes;
  for (const ShardEntry& shard : state.shards)
    nodes.insert({shard.home_owner, shard.home_second, shard.home_third});
  nodes.erase(NodeId{});
  return nodes;
}

pb::Record HomesRecord(const LogState& state, const std::set<NodeId>& nodes, std::size_t copies) {
  pb::Record record;
  *record.mutable_homes() = PlanHomes(state, nodes, copies);
  return record;
}

void LogMoves(const LogState& state, const std::vector<pb::Move>& moves, pb::Role role,
              std::string_view direction) {
  std::set<std::uint32_t> nodes;
  std::size_t count = 0;
  for (const pb::Move& move : moves) {
    if (move.role() != role) continue;
    nodes.insert(Raw(state.members.at(MemberId{move.member()}).node));
    ++count;
  }
  if (count > 0)
    spdlog::info("moving {} copies of shards {} nodes [{}]", count, direction,
                 fmt::join(nodes, ", "));
}

Status CheckCopies(const LogState& state, const std::set<NodeId>& usable, std::size_t copies) {
  if (copies != kFewestCopies && copies != kMostCopies)
    return Error(Code::kInvalidArgument, "a cluster keeps 2 or 3 copies, not {}", copies);
  if (state.level < Level::kRelease05) {
    return {
        Code::kInvalidArgument,
        "the number of copies can change once the cluster has formed and every node is upgraded"};
  }
  if (Spacing(state, usable).RoomFor(copies) < copies)
    return {
        Code::kInvalidArgument,
        "three copies need three machines that are up, or three nodes of a cluster on one machine"};
  return {};
}

}  // namespace

ShardMover::ShardMover(const LogView& log, const NodeOptions& options, Counters& counters,
                       Appender& appender, const Election& election, AdaptiveTimeout& adaptive)
    : log_(log),
      options_(options),
      expulsions_(counters["expulsions"]),
      appender_(appender),
      election_(election),
      adaptive_(adaptive) {}

void ShardMover::OnRecord(const AppliedRecord& applied) {
  const pb::Record& record = applied.record;
  const LogState& state = log_.state();
  if (record.has_gone()) leases_over_.erase(MemberId{record.gone()});
  if (state.map_version == state.version && LongestOldLease(state) > Duration{}) {
    for (const auto& [id, member] : state.members) {
      if (member.expelled_at == state.version) leases_over_[id] = Now() + LongestOldLease(state);
    }
  }
  if (record.has_expel() && applied.outcome.status.ok() && log_.self() != MemberId{}) ++expulsions_;
  if (!log_.IsCommitter()) detector_.reset();
}

void ShardMover::OnHeartbeat(const pb::HeartbeatRequest& heartbeat, pb::HeartbeatResponse& reply) {
  reply.set_failure_timeout_ns(options_.failure_timeout.count());
  if (!detector_) return;
  detector_->Heard(heartbeat, Now());
  if (std::ranges::count(heartbeat.sightings(), pb::Sighting::CRASHED, &pb::Sighting::finding) > 0)
    crash_reported_.NotifyAll();
  reply.set_delay_ns(adaptive_.Delay(Now()).count());
  reply.set_log_delay_ns(adaptive_.LogDelay(Now()).count());
  reply.set_slow_disk(detector_->DescribeSlowDisk(MemberId{heartbeat.member()}));
  reply.set_try_archive(detector_->IsWitness(MemberId{heartbeat.member()}));
  if (reply.try_archive()) reply.set_trial_bytes(detector_->trial_bytes());
  reply.set_lacks_archive(detector_->LacksArchive(MemberId{heartbeat.member()}));
}

void ShardMover::OnVouched(MemberId member) {
  if (detector_) detector_->Vouched(member, Now());
}

Task<> ShardMover::Run() {
  for (std::pair<std::int64_t, std::size_t> seen;;) {
    while (!log_.IsCommitter()) co_await log_.NextBatch();
    // Writes wait for the stand-ins of a member that has just been expelled.
    const std::pair members(expulsions_, log_.state().members.size());
    if (std::exchange(seen, members) == members && detector_)
      co_await crash_reported_.Wait(options_.NextTick(Now(), kTicksPerTimeout));
    if (!log_.IsCommitter()) continue;
    if (!detector_) {
      detector_.emplace(options_.failure_timeout, adaptive_, Now());
      quarantine_.emplace(options_.failure_timeout, Now());
      const auto [predecessor, last_answer] = election_.predecessor();
      detector_->SilentSince(predecessor, last_answer);
    }
    if (!(co_await appender_.AppendAll(Plan())).ok()) planned_for_ = {};
  }
}

std::vector<pb::Record> ShardMover::Plan() {
  const LogState& state = log_.state();
  std::vector<pb::Record> records;
  const Evidence evidence = detector_->Gather(state, Now());
  const NodeId self = state.members.at(log_.self()).node;
  if (evidence.IsHeard(self)) at_ease_ = !evidence.IsBusy(self);
  for (const auto& [member, charge] : detector_->ToExpel(state, Now())) {
    spdlog::warn("expelling node {}: {}", Raw(state.members.at(member).node), charge);
    records.emplace_back().set_expel(Raw(member));
  }
  for (const auto& [id, member] : state.members) {
    if (state.InGoodStanding(id)) continue;
    const MonotonicTime now = Now();
    if (now >= leases_over_.try_emplace(id, now + LongestOldLease(state)).first->second)
      records.emplace_back().set_gone(Raw(id));
  }
  if (!records.empty()) return records;
  // Otherwise commits would wait for an election or for bookmarks, or all write-back for a pulse.
  const std::optional<MemberId> successor = detector_->Successor(state, Now());
  if (successor && (detector_->Leaves(state, log_.self()) || detector_->LacksArchive(log_.self()) ||
                    detector_->CannotCallOut(Now()))) {
    records.emplace_back().set_lead(Raw(*successor));
    return records;
  }

  std::set<NodeId> usable = detector_->Usable(state, Now());
  records = PlanQuarantines(evidence, usable);
  if (!records.empty()) return records;
  NoteWhoLacksArchive();
  if (planned_for_ == std::pair(state.map_version, state.level) && usable == usable_) return {};
  planned_for_ = {state.map_version, state.level};
  usable_ = std::move(usable);
  if (std::optional<pb::Record> turned = PlanOwnersWithArchive()) {
    return {*std::move(turned)};
  }
  if (auto homes = turned_homes_ ? std::nullopt : PlanNewHomes(usable_)) {
    return {*std::move(homes)};
  }
  std::vector<pb::Move> moves = PaceJoins(PlanMoves(state, usable_));
  LogMoves(state, moves, pb::ROLE_JOINING, "to");
  LogMoves(state, moves, pb::ROLE_LEAVING, "off");
  for (pb::Move& move : moves) *records.emplace_back().mutable_move() = std::move(move);
  return records;
}

void ShardMover::NoteWhoLacksArchive() {
  for (const auto& [id, node] : log_.state().nodes) {
    if (!detector_->LacksArchive(node.member)) continue;
    const MonotonicTime until = Now() + kSickLeaveTimeouts * options_.failure_timeout;
    if (!without_archive_.insert_or_assign(id, until).second) continue;
    spdlog::warn("node {} cannot use the archive, although others can; they take over its work",
                 Raw(id));
    planned_for_ = {};
  }
  if (std::erase_if(without_archive_, [](const auto& node) { return node.second < Now(); }) > 0)
    planned_for_ = {};
}

// A node that lacks the archive keeps its seats if writes need its machine. It must then not be the
// owner, and only homes say who is.
std::optional<pb::Record> ShardMover::PlanOwnersWithArchive() {
  const LogState& state = log_.state();
  if (without_archive_.empty()) {
    if (!std::exchange(turned_homes_, false)) return std::nullopt;
    std::set<NodeId> nodes = NodesWithHomes(state);
    nodes.insert(usable_.begin(), usable_.end());
    return HomesRecord(state, nodes, state.copies());
  }
  pb::Record record;
  for (const ShardId id : log_.AllShards()) {
    const ShardEntry& shard = state.shard(id);
    const Seat* owner = shard.SeatOf(shard.Owner());
    if (owner == nullptr || !usable_.contains(owner->node) ||
        !without_archive_.contains(owner->node))
      continue;
    const auto heir = std::ranges::find_if(shard.write_set, [this](const Seat& seat) {
      return seat.role == pb::ROLE_SERVING && usable_.contains(seat.node) &&
             !without_archive_.contains(seat.node);
    });
    if (heir == shard.write_set.end()) continue;
    pb::Homes& homes = *record.mutable_homes();
    homes.add_shards(Raw(id));
    homes.add_owners(Raw(heir->node));
    homes.add_seconds(Raw(owner->node));
    if (shard.home_third == NodeId{}) continue;
    const auto former = shard.homes();
    homes.add_thirds(Raw(*std::ranges::find_if(
        former, [&](NodeId home) { return home != heir->node && home != owner->node; })));
  }
  turned_homes_ |= record.has_homes();
  return record.has_homes() ? std::optional(record) : std::nullopt;
}

std::vector<pb::Record> ShardMover::PlanQuarantines(const Evidence& evidence,
                                                    const std::set<NodeId>& usable) {
  const LogState& state = log_.state();
  std::vector<pb::Record> records;
  for (pb::Quarantine& verdict :
       quarantine_->Review(state, evidence, usable, adaptive_.Timeout(Now()), Now())) {
    if (MemberId{verdict.member()} == log_.self()) {
      const std::optional<MemberId> successor = detector_->Successor(state, Now());
      if (!successor) continue;
      records.emplace_back().set_lead(Raw(*successor));
    }
    if (verdict.reason().empty()) {
      spdlog::info("node {} may come back from quarantine", verdict.node());
    } else {
      spdlog::warn("putting node {} in quarantine: {}", verdict.node(), verdict.reason());
      records.emplace_back().set_expel(verdict.member());
    }
    *records.emplace_back().mutable_quarantine() = std::move(verdict);
  }
  return records;
}

std::vector<pb::Move> ShardMover::PaceJoins(std::vector<pb::Move> moves) {
  const std::int64_t looks_per_join = std::max<std::int64_t>(log_.machine().unarchived().size(), 1);
  const std::int64_t allowed =
      Now() < next_joins_at_
          ? 0
          : std::max<std::int64_t>(options_.limits.looks_per_round_of_joins / looks_per_join, 1);
  std::map<std::uint64_t, std::int64_t> joins;
  const auto withheld = std::erase_if(moves, [&](const pb::Move& move) {
    return move.role() == pb::ROLE_JOINING && ++joins[move.member()] > allowed;
  });
  if (withheld > 0) {
    planned_for_ = {};
    if (allowed > 0) next_joins_at_ = Now() + kJoinRoundPause;
  }
  return moves;
}

// Homes change when a node arrives, is drained or turns out to share its partner's machine or rack,
// never merely because one is down.
std::optional<pb::Record> ShardMover::PlanNewHomes(const std::set<NodeId>& usable) const {
  const LogState& state = log_.state();
  std::set<NodeId> nodes = NodesWithHomes(state);
  const bool founding = nodes.empty();
  const std::size_t leavers =
      std::erase_if(nodes, [&state](NodeId node) { return state.nodes.at(node).draining; });
  const std::size_t stayers = nodes.size();
  nodes.insert(usable.begin(), usable.end());
  if (leavers == 0 && nodes.size() == stayers && !HomesCanImprove(state, nodes))
    return std::nullopt;
  if (AwaitSecondMachine(state, nodes) && SpanMachines(state, NodesWithHomes(state)))
    return std::nullopt;
  // A founder that is drained before there are homes must not be waited for.
  const std::size_t drained =
      std::ranges::count(state.nodes, true, [](const auto& node) { return node.second.draining; });
  if (!CanTakeWrites(state, nodes) ||
      (founding && nodes.size() + drained < state.found.founders())) {
    return std::nullopt;
  }
  pb::Record record = HomesRecord(state, nodes, state.copies());
  if (record.homes().shards().empty()) return std::nullopt;
  return record;
}

Task<Status> ShardMover::Rebalance(std::optional<std::size_t> copies) {
  // A node that has only just registered has yet to send its first heartbeat.
  const auto newcomer = [this](const auto& node) {
    return log_.state().InGoodStanding(node.second.member) && !node.second.draining &&
           !usable_.contains(node.first);
  };
  const Duration timeout = options_.failure_timeout;
  for (const MonotonicTime deadline = Now() + timeout;
       Now() < deadline && std::ranges::any_of(log_.state().nodes, newcomer);) {
    co_await Sleep(timeout / kTicksPerTimeout);
  }
  if (!detector_ || !CanTakeWrites(log_.state(), usable_)) {
    co_return Error(Code::kUnavailable,
                    "rebalancing needs two nodes that are up, on two machines if there are two");
  }
  const LogState& state = log_.state();
  if (NodesWithHomes(state).empty() && AwaitSecondMachine(state, usable_)) {
    co_return Error(Code::kUnavailable,
                    "only one machine has joined; start another, or found the cluster anew with "
                    "`founders = 1`");
  }
  if (copies) UPWELL_CO_TRY(CheckCopies(state, usable_, *copies));
  pb::Record homes = HomesRecord(state, usable_, copies.value_or(state.copies()));
  co_return (co_await appender_.Append(std::move(homes))).status();
}

std::int64_t ShardMover::ShardsMoving(std::size_t least_copies) const {
  const LogState& state = log_.state();
  const std::size_t copies =
      std::max(Spacing(state, usable_).RoomFor(state.copies()), least_copies);
  return std::ranges::count_if(state.shards, [&](const ShardEntry& shard) {
    const auto away = [&](NodeId home) { return usable_.contains(home) && !shard.Seats(home); };
    return shard.write_set.size() != copies || std::ranges::any_of(shard.homes(), away) ||
           std::cmp_not_equal(shard.ServingCount(), copies);
  });
}

}  // namespace upwell
