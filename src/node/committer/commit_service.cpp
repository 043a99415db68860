#include "node/committer/commit_service.h"

#include "base/limits.h"
#include "base/sabotage.h"
#include "grid/spec.h"
#include "log/edits.h"
#include "log/encoding.h"
#include "placement/lattice.h"

namespace upwell {
namespace {

// Unarchived commits may take an eighth of the memory for their boxes, of which one commit may have
// thousands.
constexpr std::int64_t kBytesPerPart = sizeof(CommittedWrite::Part) + sizeof(Geometry);
constexpr std::size_t kMaxReaderChangeBytes = 4 * kMaxNameBytes;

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

bool TooMuchIsUnarchived(const Unarchived& unarchived, const NodeOptions& options) {
  return unarchived.size() >= options.limits.unarchived_commits ||
         unarchived.parts() >=
             std::max(kMaxChunksPerWrite, options.memory_bytes / 8 / kBytesPerPart);
}

// On another thread: for a large grid on many shards, the search takes a good part of a second.
Task<> PlaceNewArrays(Runtime& runtime, const LogState& state, pb::Change& change) {
  for (pb::Edit& edit : *change.mutable_edits()) {
    if (!edit.has_create_array()) continue;
    ArraySpec spec = Decode(edit.create_array().spec());
    if (!CheckSpec(spec).ok()) continue;  // The log will refuse it.
    const std::int64_t nodes = std::max<std::int64_t>(
        state.found.founders(),
        std::ranges::count(state.nodes, false, [](auto& n) { return n.second.draining; }));
    const auto strides =
        co_await runtime.Offload([spec = std::move(spec), shards = std::ssize(state.shards),
                                  nodes] { return ChooseShardStrides(spec, shards, nodes); });
    edit.mutable_create_array()->mutable_shard_strides()->Assign(strides.begin(), strides.end());
  }
}

}  // namespace

Answered<CommitMethod> CommitService::Commit(const pb::Change& change) {
  co_await pacer_.Turn();
  auto response = co_await Decide(change);
  co_await pacer_.Turn();
  UPWELL_CO_TRY(response);
  if (response->version() == 0) response->set_version(Raw(log_.state().version));
  response->set_map_version(Raw(log_.state().map_version));
  co_return Answer<pb::CommitResponse>{*std::move(response)};
}

Task<Result<pb::CommitResponse>> CommitService::Decide(const pb::Change& change) {
  if (change.ByteSizeLong() > kMaxChangeBytes) {
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED,
                      Error(Code::kLimitExceeded, "a commit may take {} KiB to describe; split it",
                            kMaxChangeBytes / kKiB));
  }
  if (!log_.IsCommitter()) co_return NotNow("the committer has changed");
  if (!change.parts().empty() && TooMuchIsUnarchived(log_.machine().unarchived(), options_) &&
      !log_.machine().Decided(IdOf(change))) {
    checkpointer_.Want(log_.state().version);
    co_return NotNow("the archive is behind: too many writes are waiting for it");
  }
  if (checkpointer_.LogIsFull() && !log_.machine().Decided(IdOf(change))) {
    co_return NotNow(
        "the log is full of recent changes; send fewer or smaller attributes and boxes");
  }
  pb::Record record;
  *record.mutable_change() = change;
  co_await PlaceNewArrays(runtime_, log_.state(), *record.mutable_change());
  const auto outcome = co_await appender_.Append(std::move(record));
  if (outcome.code() == Code::kOutdated) co_return NotNow(outcome.status().message());
  UPWELL_CO_TRY(outcome);

  if (outcome->status.code() == Code::kOutdated) {
    const bool too_old = Version{change.began()} < log_.state().horizon;
    co_return Verdict(
        too_old ? pb::CommitResponse::VERDICT_TOO_OLD : pb::CommitResponse::VERDICT_RESTAGE,
        outcome->status);
  }
  if (!outcome->status.ok())
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED, outcome->status);
  if (EditsCatalog(change) && !Sabotaged("skip-settle"))
    co_await relay_.AwaitAllMembers(log_.state().last_batch);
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

}  // namespace upwell
