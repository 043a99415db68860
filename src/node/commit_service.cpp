#include "node/commit_service.h"

#include "base/limits.h"
#include "base/sabotage.h"
#include "grid/spec.h"
#include "log/edits.h"
#include "log/encoding.h"
#include "placement/lattice.h"

namespace upwell {
namespace {

// Every node keeps the commits that the archive lacks in memory. Past this many, writers wait.
constexpr std::int64_t kMaxUnarchivedCommits = 60'000;
// And past an eighth of the memory for their boxes, of which one commit may have thousands.
constexpr std::int64_t kBytesPerPart = sizeof(CommittedWrite::Part) + sizeof(Geometry);
constexpr std::size_t kMaxReaderChangeBytes = 4 * kMaxNameBytes;
constexpr Duration kSnapshotLife = 60s;
constexpr Duration kAdminWait = 1s;

pb::CommitResponse Verdict(pb::CommitResponse::Verdict verdict, const Status& why = {}) {
  pb::CommitResponse response;
  response.set_verdict(verdict);
  response.set_code(Raw(why.code()));
  response.set_message(why.message());
  return response;
}

pb::CommitResponse NotNow(std::string why) {
  return Verdict(pb::CommitResponse::VERDICT_NOT_NOW, {Code::kUnavailable, std::move(why)});
}

bool TooMuchIsUnarchived(const NodeContext& node) {
  return node.log.unarchived().size() >= kMaxUnarchivedCommits ||
         node.log.unarchived().parts() >=
             std::max(kMaxChunksPerWrite, node.options.memory_bytes / 8 / kBytesPerPart);
}

// On another thread: for a large grid on many shards, the search takes a good part of a second.
Task<> PlaceNewArrays(NodeContext& node, pb::Change& change) {
  const LogState& state = node.state();
  for (pb::Edit& edit : *change.mutable_edits()) {
    if (!edit.has_create_array()) continue;
    ArraySpec spec = Decode(edit.create_array().spec());
    if (!CheckSpec(spec).ok()) continue;  // The log will refuse it.
    const std::int64_t nodes = std::max<std::int64_t>(
        state.found.founders(),
        std::ranges::count(state.nodes, false, [](auto& n) { return n.second.draining; }));
    const auto strides = co_await node.world.runtime.Offload(
        [spec = std::move(spec), shards = std::ssize(state.shards), nodes] {
          return ChooseShardStrides(spec, shards, nodes);
        });
    edit.mutable_create_array()->mutable_shard_strides()->Assign(strides.begin(), strides.end());
  }
}

pb::AdminResponse Progress(bool done, std::int64_t shards_left) {
  pb::AdminResponse response;
  response.set_done(done);
  response.set_shards_left(shards_left);
  return response;
}

}  // namespace

Answered<CommitMethod> CommitService::Commit(const pb::Change& change) {
  co_await node_.pacer.Turn();
  auto response = co_await Decide(change);
  co_await node_.pacer.Turn();
  UPWELL_CO_TRY(response);
  if (response->version() == 0) response->set_version(Raw(node_.state().version));
  response->set_map_version(Raw(node_.state().map_version));
  co_return Answer<pb::CommitResponse>{*std::move(response)};
}

Task<Result<pb::CommitResponse>> CommitService::Decide(const pb::Change& change) {
  if (change.ByteSizeLong() > kMaxChangeBytes) {
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED,
                      Error(Code::kLimitExceeded, "a commit may take {} KiB to describe; split it",
                            kMaxChangeBytes / kKiB));
  }
  if (!node_.IsCommitter()) co_return NotNow("the committer has changed");
  if (!change.parts().empty() && TooMuchIsUnarchived(node_) && !node_.log.Decided(IdOf(change))) {
    checkpointer_.Want(node_.state().version);
    co_return NotNow("the archive is behind: too many writes are waiting for it");
  }
  if (checkpointer_.LogIsFull() && !node_.log.Decided(IdOf(change))) {
    co_return NotNow(
        "the log is full of recent changes; send fewer or smaller attributes and boxes");
  }
  pb::Record record;
  *record.mutable_change() = change;
  co_await PlaceNewArrays(node_, *record.mutable_change());
  const auto outcome = co_await appender_.Append(std::move(record));
  if (outcome.code() == Code::kStale) co_return NotNow(outcome.status().message());
  UPWELL_CO_TRY(outcome);

  if (outcome->status.code() == Code::kStale) {
    const bool too_old = Version{change.began()} < node_.state().horizon;
    co_return Verdict(
        too_old ? pb::CommitResponse::VERDICT_TOO_OLD : pb::CommitResponse::VERDICT_RESTAGE,
        outcome->status);
  }
  if (!outcome->status.ok())
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED, outcome->status);
  if (EditsCatalog(change) && !Sabotaged("skip-settle"))
    co_await follower_.Settle(node_.state().last_batch);
  pb::CommitResponse response = Verdict(pb::CommitResponse::VERDICT_COMMITTED);
  response.set_version(Raw(outcome->version));
  co_return response;
}

// Only the log knows whether a snapshot is lasting at the moment of its release.
Answered<ReaderCommitMethod> CommitService::ReaderCommit(const pb::Change& change) {
  const auto harmless = [](const pb::Edit& edit) {
    return edit.has_take_snapshot() ? !edit.take_snapshot().lasting() : edit.has_release_snapshot();
  };
  if (!change.parts().empty() || !std::ranges::all_of(change.edits(), harmless)) {
    co_return NeedsWriter();
  }
  // Even a refused change takes room in the log.
  if (change.ByteSizeLong() > kMaxReaderChangeBytes) {
    co_return Error(Code::kLimitExceeded, "a reader's change may take {} bytes",
                    kMaxReaderChangeBytes);
  }
  pb::Change marked = change;
  marked.set_by_reader(true);
  co_return co_await Commit(marked);
}

Answered<RenewMethod> CommitService::Renew(const pb::RenewRequest& request) {
  if (!node_.IsCommitter()) co_return Error(Code::kStale, "the committer has changed");
  for (const std::string& name : request.snapshots()) {
    if (node_.state().catalog->snapshots.contains(name)) renewed_[name] = Now();
  }
  co_return Answer<pb::Empty>{};
}

Task<> CommitService::Run() {
  for (;;) {
    const MonotonicTime due = Now() + node_.options.failure_timeout;
    co_await SleepUntil(due);
    // Clients could not renew while this node was away.
    if (!node_.IsCommitter() || Now() - due > kSnapshotLife / 10) renewed_.clear();
    if (!node_.IsCommitter()) continue;
    const auto& snapshots = node_.state().catalog->snapshots;
    std::erase_if(renewed_, [&](const auto& entry) { return !snapshots.contains(entry.first); });
    std::vector<pb::Record> releases;
    for (const auto& [name, snapshot] : snapshots) {
      if (snapshot->lasting) continue;
      if (Now() - renewed_.try_emplace(name, Now()).first->second < kSnapshotLife) continue;
      pb::Change* change = releases.emplace_back().mutable_change();
      SetId({node_.world.runtime.Random(), node_.world.runtime.Random()}, change);
      change->set_began(Raw(node_.state().version));
      change->add_edits()->set_release_snapshot(name);
    }
    (void)co_await appender_.AppendAll(std::move(releases));
  }
}

Answered<AdminMethod> CommitService::Admin(const pb::AdminRequest& request) {
  if (!node_.IsCommitter()) co_return Error(Code::kStale, "the committer has changed");
  UPWELL_CO_TRY(co_await follower_.Barrier());
  if (Version{request.ticket()} > node_.state().version) {
    co_return Error(Code::kInvalidArgument, "the ticket is not this cluster's; start again");
  }
  if (request.ticket() == 0) UPWELL_CO_TRY(co_await StartAdmin(request));
  const Version ticket = request.ticket() != 0 ? Version{request.ticket()} : node_.state().version;
  const MonotonicTime deadline = Now() + kAdminWait;
  for (;;) {
    auto response = co_await AdvanceAdmin(request, ticket);
    UPWELL_CO_TRY(response);
    response->set_ticket(Raw(ticket));
    if (response->done() || !co_await node_.applied.Wait(deadline)) {
      co_return Answer<pb::AdminResponse>{*std::move(response)};
    }
  }
}

Task<Status> CommitService::StartAdmin(const pb::AdminRequest& request) {
  if (request.has_rebalance()) co_return co_await steward_.Rebalance();
  if (request.has_drain()) co_return co_await LogDrain(NodeId{request.drain()}, false);
  co_return Status();
}

Task<Result<pb::AdminResponse>> CommitService::AdvanceAdmin(const pb::AdminRequest& request,
                                                            Version ticket) {
  if (request.has_drain()) co_return co_await AdvanceDrain(NodeId{request.drain()});
  if (request.has_rebalance()) {
    const std::int64_t moving = steward_.ShardsMoving();
    co_return Progress(moving == 0, moving);
  }
  checkpointer_.Want(ticket);
  co_return Progress(checkpointer_.Flushed(ticket), node_.log.ShardsBehindCheckpoint());
}

// Its disk may hold the only copy of a piece, so it goes only once the archive has them all.
Task<Result<pb::AdminResponse>> CommitService::AdvanceDrain(NodeId node) {
  const LogState& state = node_.state();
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
  if (!checkpointer_.Flushed(emptied)) co_return Progress(false, 0);
  UPWELL_CO_TRY(co_await LogDrain(node, true));
  co_return Progress(true, 0);
}

Task<Status> CommitService::LogDrain(NodeId node, bool done) {
  pb::Record record;
  record.mutable_drain()->set_node(Raw(node));
  record.mutable_drain()->set_done(done);
  const auto outcome = co_await appender_.Append(std::move(record));
  UPWELL_CO_TRY(outcome);
  co_return outcome->status;
}

}  // namespace upwell
