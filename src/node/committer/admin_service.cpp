#include "node/committer/admin_service.h"

#include "log/apply/membership.h"
#include "log/state/missed_pieces.h"
#include "placement/spacing.h"

namespace upwell {
namespace {

constexpr Duration kAdminWait = 1s;

// The operator counts on machines that the log has never heard of. Without the last that it knows,
// writes would have to wait for them.
Status CheckSecondMachineStays(const LogState& state, const std::set<NodeId>& leaving) {
  std::set<NodeId> nodes;
  for (const auto& [id, node] : state.nodes) {
    if (!node.draining) nodes.insert(id);
  }
  const auto has_homes = [](const ShardEntry& shard) { return shard.home_owner != NodeId{}; };
  if (std::ranges::none_of(state.shards, has_homes) || !SpanMachines(state, nodes)) return {};
  for (const NodeId node : leaving) nodes.erase(node);
  if (!AwaitSecondMachine(state, nodes)) return {};
  return Error(Code::kUnavailable,
               "without node {} one machine would be left, and only {} of the {} founding nodes "
               "have joined; start the others, or new nodes in their place, and then drain it",
               Raw(*leaving.rbegin()), state.nodes.size(), state.found.founders());
}

std::set<NodeId> NodesThatStay(const LogState& state) {
  std::set<NodeId> up;
  for (const auto& [id, node] : state.nodes) {
    if (!node.draining && state.InGoodStanding(node.member)) up.insert(id);
  }
  return up;
}

// A node that is down may never return, so it cannot stand in for one that works.
Status CheckWritesGoOn(const LogState& before, const LogState& after) {
  const auto takes_writes = [](const LogState& state) {
    return CanTakeWrites(state, NodesThatStay(state));
  };
  if (!takes_writes(before) || takes_writes(after)) return {};
  return {Code::kUnavailable,
          "writes would stop, since the nodes that could take its place are down; start them, or "
          "add others, and then drain it"};
}

Status CheckThirdCopiesStay(const LogState& before, const LogState& after) {
  const auto keeps_three = [](const LogState& state) {
    return Spacing(state, NodesThatStay(state)).RoomFor(state.copies()) == kMostCopies;
  };
  if (!keeps_three(before) || keeps_three(after)) return {};
  return {Code::kInvalidArgument,
          "too few machines would be left for three copies; start or add another, or first run "
          "`upwell rebalance --copies 2`"};
}

pb::AdminResponse Progress(bool done, std::int64_t shards_left) {
  pb::AdminResponse response;
  response.set_done(done);
  response.set_shards_left(shards_left);
  return response;
}

// The archive is as whole as it can be made, but lacks writes that nobody has given up.
Status CheckNothingAwaited(const LogState& state, std::optional<NodeId> from) {
  const MissedPieces missed(*state.catalog);
  const auto awaited = std::ranges::count_if(state.lost, [&](const auto& entry) {
    return from ? HoldsUpDrain(*state.catalog, *entry.second, *from) : missed.Awaits(*entry.second);
  });
  if (awaited == 0) return {};
  return Error(
      Code::kUnavailable,
      "{} pieces of acknowledged writes are on no running node{}. `upwell lost` says whose "
      "disk has them, and `upwell lost --accept` gives them up",
      awaited, from ? fmt::format(", and node {} may have them", Raw(*from)) : "");
}

bool RestsOnUndoneWork(const LogState& state, const pb::AdminRequest& request) {
  return std::ranges::any_of(state.found.undone(), [&](const pb::Found::Undone& undone) {
    const auto is_undone = [&undone](std::uint64_t version) {
      return undone.after() < version && version < undone.before();
    };
    return is_undone(request.ticket()) || std::ranges::any_of(request.last_commits(), is_undone);
  });
}

}  // namespace

Answered<AdminMethod> AdminService::Admin(const pb::AdminRequest& request) {
  if (!log_.IsCommitter()) co_return Error(Code::kWrongNode, "the committer has changed");
  UPWELL_CO_TRY(co_await barriers_.Pass());
  if (Version{request.ticket()} > log_.state().version) {
    co_return Error(Code::kInvalidArgument, "the ticket is not this cluster's; start again");
  }
  if (RestsOnUndoneWork(log_.state(), request)) {
    co_return Error(Code::kDataLoss,
                    "the cluster has been recovered from its archive meanwhile, which undid the "
                    "latest changes; make them again");
  }
  if (request.ticket() == 0) UPWELL_CO_TRY(co_await Start(request));
  const Version ticket = request.ticket() != 0 ? Version{request.ticket()} : log_.state().version;
  const MonotonicTime deadline = Now() + kAdminWait;
  for (;;) {
    UPWELL_CO_LET(response, co_await Advance(request, ticket));
    response.set_ticket(Raw(ticket));
    if (response.done() || !co_await log_.NextBatch(deadline)) {
      co_return Answer<pb::AdminResponse>{std::move(response)};
    }
  }
}

Task<> AdminService::Run() {
  for (;;) {
    co_await Sleep(options_.upkeep_period);
    std::vector<NodeId> draining;
    for (const auto& [id, node] : log_.state().nodes) {
      if (node.draining && !node.drained) draining.push_back(id);
    }
    for (const NodeId node : draining) {
      if (log_.IsCommitter()) std::ignore = co_await AdvanceDrain(node);
    }
  }
}

Task<Status> AdminService::Start(const pb::AdminRequest& request) {
  if (request.has_rebalance()) co_return co_await mover_.Rebalance(std::nullopt);
  if (request.has_copies()) co_return co_await mover_.Rebalance(request.copies());
  if (request.has_closed() && request.closed() != log_.state().closed) {
    pb::Record record;
    record.set_closed(request.closed());
    UPWELL_CO_LET(outcome, co_await appender_.Append(std::move(record)));
    co_return outcome.status;
  }
  if (request.has_drain()) co_return co_await StartDrain(request);
  if (request.has_dead()) co_return co_await panel_.DeclareDead(NodeId{request.dead()});
  co_return Status();
}

// The log judges each node alone, so this tries them all on a copy of its state first.
Task<Status> AdminService::StartDrain(const pb::AdminRequest& request) {
  const auto turn = co_await drain_turn_.Acquire();
  LogState trial = log_.state();
  std::set<NodeId> leaving = {NodeId{request.drain()}};
  for (const std::uint32_t node : request.drain_with()) leaving.insert(NodeId{node});
  std::erase_if(leaving, [&](NodeId node) {
    return trial.nodes.contains(node) && trial.nodes.at(node).draining;
  });
  if (leaving.empty()) co_return Status();
  UPWELL_CO_TRY(CheckSecondMachineStays(trial, leaving));
  std::vector<pb::Record> records;
  for (const NodeId node : leaving) {
    records.emplace_back().mutable_drain()->set_node(Raw(node));
    UPWELL_CO_TRY(ApplyMembership(trial, records.back()));
  }
  UPWELL_CO_TRY(CheckWritesGoOn(log_.state(), trial));
  UPWELL_CO_TRY(CheckThirdCopiesStay(log_.state(), trial));
  co_return co_await appender_.AppendAll(std::move(records));
}

Task<Result<pb::AdminResponse>> AdminService::Advance(const pb::AdminRequest& request,
                                                      Version ticket) {
  if (request.has_dead() || (request.has_closed() && !request.closed()))
    co_return Progress(true, 0);
  if (request.has_drain()) co_return co_await AdvanceDrain(NodeId{request.drain()});
  if (request.has_rebalance() || request.has_copies()) {
    const LogState& state = log_.state();
    const bool wants_three = request.copies() == kMostCopies;
    if (wants_three && state.copies() < kMostCopies)
      co_return Error(Code::kInvalidArgument, "another call has set two copies meanwhile");
    if (wants_three && Spacing(state, NodesThatStay(state)).RoomFor(kMostCopies) < kMostCopies) {
      co_return Error(Code::kUnavailable,
                      "three copies are set, but fewer than three machines are up; the third "
                      "copies are made once there are three again");
    }
    const std::int64_t moving = mover_.ShardsMoving(wants_three ? kMostCopies : kFewestCopies);
    co_return Progress(moving == 0, moving);
  }
  checkpointer_.Want(ticket);
  if (checkpointer_.Flushed(ticket)) UPWELL_CO_TRY(CheckNothingAwaited(log_.state(), std::nullopt));
  co_return ProgressOfFlush(ticket, log_.machine().ShardsBehindCheckpoint());
}

pb::AdminResponse AdminService::ProgressOfFlush(Version through, std::int64_t shards_left) {
  pb::AdminResponse response = Progress(checkpointer_.Flushed(through), shards_left);
  response.set_archived(Raw(checkpointer_.last_gave_way()));
  for (const ShardEntry& shard : log_.state().shards)
    response.set_archived(response.archived() + Raw(std::min(shard.archived_through, through)));
  if (!response.done()) response.set_obstacle(checkpointer_.obstacles().Describe());
  return response;
}

// Its disk may hold the only copy of a piece, so it goes only once the archive has them all.
Task<Result<pb::AdminResponse>> AdminService::AdvanceDrain(NodeId node) {
  const LogState& state = log_.state();
  const auto entry = state.nodes.find(node);
  if (entry == state.nodes.end() || !entry->second.draining) {
    co_return Error(Code::kInvalidArgument, "node {} is not being drained", Raw(node));
  }
  if (entry->second.drained) co_return Progress(true, 0);
  const std::int64_t seats = std::ranges::count_if(
      state.shards, [node](const ShardEntry& shard) { return shard.Seats(node); });
  if (seats > 0) co_return Progress(false, seats);
  const Version emptied = emptied_at_.try_emplace(node, state.version).first->second;
  checkpointer_.Want(emptied);
  if (!checkpointer_.Flushed(emptied)) co_return ProgressOfFlush(emptied, 0);
  UPWELL_CO_TRY(CheckNothingAwaited(state, node));
  // It exits once it is drained, and the panel may need its word in order to be replaced.
  if (state.InGoodStanding(entry->second.member) &&
      std::ranges::count(state.panel.seats(), Raw(node), &pb::Notary::node) > 0)
    co_return Progress(false, 0);
  UPWELL_CO_TRY(co_await LogDrained(node));
  co_return Progress(true, 0);
}

Task<Status> AdminService::LogDrained(NodeId node) {
  pb::Record record;
  record.mutable_drain()->set_node(Raw(node));
  record.mutable_drain()->set_done(true);
  UPWELL_CO_LET(outcome, co_await appender_.Append(std::move(record)));
  co_return outcome.status;
}

}  // namespace upwell
