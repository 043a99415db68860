#include "node/committer/commit_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/limits.h"
#include "base/sabotage.h"
#include "grid/reference.h"
#include "grid/spec.h"
#include "log/apply/edits.h"
#include "log/state/edit_rights.h"
#include "log/state/encoding.h"
#include "log/state/prepared.h"
#include "log/state/written_regions.h"
#include "node/access/access_control.h"
#include "node/committer/old_leases.h"
#include "node/committer/rank_steps.h"
#include "placement/lattice.h"

namespace upwell {
namespace {

// Unarchived commits may take an eighth of the memory, or this much if that is more.
constexpr std::int64_t kLeastUnarchivedBytes = 3 * kMiB;
constexpr std::size_t kMaxReaderChangeBytes = 4 * kMaxNameBytes;
// What an edit costs besides its bytes: every member applies it to its catalog.
constexpr std::int64_t kEditOverheadBytes = kKiB;
// A write of cells is charged only for what its description takes beyond this.
constexpr std::int64_t kFreeWriteBytes = 4 * kKiB;
// Even a log that is nearly full takes a forecast's few small edits.
constexpr std::int64_t kLeastRoomBytes = kMiB;
// A trim may make room sooner than a client's share fades.
constexpr Duration kLongestRetryPause = 1s;
constexpr int kAsksPerWindow = 4;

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

// A refusal tells of the state that it met, such as a name that is taken or a step that is there.
bool MayShowEarlierCommits(const pb::Change& change, const pb::CommitResponse& response) {
  if (change.give_up() || Sabotaged("show-unwitnessed") || Sabotaged("confirm-by-refusal"))
    return false;
  return response.verdict() == pb::CommitResponse::VERDICT_REFUSED ||
         (response.verdict() == pb::CommitResponse::VERDICT_TURNED_AWAY && EditsCatalog(change));
}

bool IsTooLarge(const pb::Change& change) {
  return change.ByteSizeLong() - change.receipts().size() > kMaxChangeBytes;
}

pb::CommitResponse TooLarge() {
  return Verdict(pb::CommitResponse::VERDICT_REFUSED,
                 Error(Code::kLimitExceeded, "a commit may take {} KiB to describe; split it",
                       kMaxChangeBytes / kKiB));
}

bool TooMuchIsUnarchived(const Unarchived& unarchived, const NodeOptions& options) {
  return unarchived.size() >= options.limits.unarchived_commits ||
         unarchived.memory_bytes() >= std::max(kLeastUnarchivedBytes, options.memory_bytes / 8);
}

bool MayOverwrite(const LogState& state, const pb::Change& change) {
  return !change.prepared().empty() ||
         std::ranges::any_of(change.parts(), [&](const pb::Part& part) {
           const auto* array = state.catalog->arrays.Get(ArrayId{part.array()});
           const Result<Box> box = DecodeBox(part.box());
           return array != nullptr && box.ok() && (*array)->Admits(*box).ok() &&
                  WouldOverwrite(state.history, **array, *box);
         });
}

// Thousands of writes make a step, so they carry no more than the log needs to judge them.
void Sign(const LogState& state, pb::Change& change, const Origin& from) {
  change.clear_author();
  change.clear_acks_checked_at();
  for (pb::Change& prepared : *change.mutable_prepared()) prepared.clear_acks_checked_at();
  if (from.account.grant != Version{}) change.mutable_author()->set_grant(Raw(from.account.grant));
  if (!EditsCatalog(change) && !MayOverwrite(state, change)) return;
  change.mutable_author()->set_user(from.account.user);
  change.mutable_author()->set_address(from.address);
  change.mutable_author()->set_client(from.client);
}

Status CheckSeesArraysOf(const LogState& state, const Account& account, const pb::Change& change) {
  const Result<Rights> rights = RightsOf(state, account);
  return rights.ok() ? CheckSeesArraysOf(*rights, *state.catalog, change) : Status();
}

Version LastUseOfTickets(const LogMachine& machine, const pb::Change& change) {
  Version last{};
  for (const pb::Change& part : change.prepared()) {
    const std::optional<Outcome> decided = machine.Decided(IdOf(part));
    if (decided && decided->status.ok()) last = std::max(last, decided->version);
  }
  return last;
}

bool WasGivenUp(const LogMachine& machine, WriteId id) {
  const std::optional<Outcome> decided = machine.Decided(id);
  return decided && decided->status.code() == Code::kCancelled;
}

std::int64_t CostOf(const pb::Change& change) {
  const auto bytes = static_cast<std::int64_t>(change.ByteSizeLong());
  if (EditsCatalog(change) || !WritesCells(change)) return bytes + kEditOverheadBytes;
  return std::max<std::int64_t>(bytes - kFreeWriteBytes, 0);
}

bool OnlyFrees(const pb::Change& change) {
  const auto frees = [](const pb::Edit& edit) {
    return edit.has_drop() || edit.has_remove() || edit.has_release_snapshot() ||
           edit.has_expect_shape() || edit.history().has_purge();
  };
  return change.parts().empty() && !change.by_reader() &&
         std::ranges::all_of(change.edits(), frees);
}

// On another thread: for a large grid on many shards, the search takes a good part of a second.
Task<> PlaceNewArrays(Runtime& runtime, const LogState& state, pb::Change& change) {
  for (pb::Edit& edit : *change.mutable_edits()) {
    if (!edit.has_create_array()) continue;
    ArraySpec spec = Decode(edit.create_array().spec());
    spec.name = PlainName(spec.name);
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

Answered<CommitMethod> CommitService::Commit(const pb::Change& change, const Call& call) {
  if (log_.IsCommitter() || !log_.state().members.contains(log_.state().committer)) {
    co_return co_await Serve(change, *call.from, /*vouched=*/false, call.deadline);
  }
  pb::ForwardedCommit forwarded;
  Encode(*call.from, forwarded.mutable_sender());
  *forwarded.mutable_change() = change;
  // A failure may only mean that this node lags, so the committer has the last word.
  if (Sabotaged("vouch-unchecked") ||
      receipts_.Check(log_.state(), change, call.from->account).ok()) {
    forwarded.set_vouched(true);
    forwarded.mutable_change()->clear_receipts();
  }
  UPWELL_CO_LET(response, co_await forwarder_.Commit(forwarded, call.deadline));
  co_return Answer<pb::CommitResponse>{std::move(response)};
}

Answered<CommitMethod> CommitService::CommitForwarded(const pb::ForwardedCommit& forwarded,
                                                      const Call& call) {
  const Origin from = Decode(forwarded.sender());
  co_return co_await OnBehalfOf(
      from.requester, Serve(forwarded.change(), from, forwarded.vouched(), call.deadline));
}

Answered<HoldMethod> CommitService::Hold(const pb::HoldRequest& request) {
  if (!log_.IsCommitter() && request.pass_on())
    co_return co_await appender_.PassOn<HoldMethod>(request);
  if (request.began() != 0) {
    checkpointer_.horizons().Hold(Version{request.began()});
  } else {
    checkpointer_.horizons().HoldAllSince(
        1ms * std::clamp<std::int64_t>(request.age_ms(), 0, Duration::max() / 1ms));
  }
  if (request.has_staging_for()) collectives_.NoteStaging(IdOf(request.staging_for()));
  Answer<pb::HoldResponse> answer;
  answer.message.set_again_ms(options_.write_window / kHoldsPerWindow / 1ms);
  co_return answer;
}

Answered<CommitMethod> CommitService::Serve(const pb::Change& change, const Origin& from,
                                            bool vouched, MonotonicTime deadline) {
  const MonotonicTime began = Now();
  co_await pacer_.Turn();
  auto deciding =
      change.has_share() ? Gather(change, from, vouched, deadline) : Decide(change, from, vouched);
  auto response = co_await deciding;
  if (change.give_up()) collectives_.Dismiss(IdOf(change));
  if (response.ok() && MayShowEarlierCommits(change, *response))
    UPWELL_CO_TRY(co_await bookmark_.AwaitEarlierCommits());
  co_await pacer_.Turn();
  times_.Add(Now() - began);
  UPWELL_CO_TRY(response);
  if (response->verdict() != pb::CommitResponse::VERDICT_COMMITTED) {
    // An array may have been renamed out of the writer's sight since the change was screened.
    if (const Status seen = CheckSeesArraysOf(log_.state(), from.account, change); !seen.ok())
      response->set_message(seen.message());
  }
  if (response->version() == 0) response->set_version(Raw(log_.state().version));
  if (response->verdict() != pb::CommitResponse::VERDICT_COMMITTED &&
      !log_.machine().Decided(IdOf(change))) {
    // A horizon of 0 would say nothing, and no change began before position 1.
    response->set_undecided_from(std::max<std::uint64_t>(Raw(log_.state().horizon), 1));
    response->set_write_horizon(Raw(log_.state().write_horizon));
  }
  response->set_map_version(Raw(log_.state().map_version));
  co_return Answer<pb::CommitResponse>{*std::move(response)};
}

Task<Result<pb::CommitResponse>> CommitService::Gather(const pb::Change& part, const Origin& from,
                                                       bool vouched, MonotonicTime deadline) {
  if (IsTooLarge(part)) co_return TooLarge();
  if (!log_.IsCommitter()) co_return NotNow("the committer has changed");
  const std::optional<Outcome> decided = log_.machine().Decided(IdOf(part.share()));
  // The log may have forgotten a commit of this part, and have refused the id since.
  if (log_.state().HasExpired(part) && !(decided && decided->status.ok())) {
    co_return Verdict(pb::CommitResponse::VERDICT_TOO_OLD);
  }
  if (decided && !decided->status.ok())
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED, decided->status);
  // Held parts give way to other writers. The rank then queues for room, under a new id.
  if (!decided && !part.parts().empty() && WasGivenUp(log_.machine(), IdOf(part))) {
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED,
                      {Code::kNoSpace, "a rank's part gave way while others waited for its room"});
  }
  if (const Status seen = decided ? Status() : CheckSeesArraysOf(log_.state(), from.account, part);
      !seen.ok())
    co_return Verdict(pb::CommitResponse::VERDICT_TURNED_AWAY, seen);
  if (const Status covered =
          vouched || decided ? Status() : receipts_.Check(log_.state(), part, from.account);
      !covered.ok()) {
    co_return Verdict(pb::CommitResponse::VERDICT_TURNED_AWAY, covered);
  }
  if (const Status kept = decided ? Status() : CheckStepsAreKept(*log_.state().catalog, part);
      !kept.ok())
    co_return Verdict(pb::CommitResponse::VERDICT_TURNED_AWAY, kept);
  const Collectives::Decide decide = [&](pb::Change whole,
                                         Version since) -> Task<Result<pb::CommitResponse>> {
    if (const Status same = CheckStepsAreNotRedone(*log_.state().catalog, whole, since);
        !same.ok()) {
      pb::CommitResponse refusal = Verdict(pb::CommitResponse::VERDICT_TURNED_AWAY, same);
      refusal.set_waiting_since(Raw(since));  // Ranks that were combined come again alone.
      co_return refusal;
    }
    if (const Status same = CheckNoLabelsCame(*log_.state().catalog, whole); !same.ok()) {
      pb::CommitResponse question = Verdict(pb::CommitResponse::VERDICT_TURNED_AWAY, same);
      question.set_asks_about_labels(true);
      question.set_waiting_since(Raw(since));
      co_return question;
    }
    ForgetListedLabels(whole);
    co_return co_await Decide(whole, from, /*vouched=*/true);
  };
  // Any rank may have edited the catalog, so a repeat waits as long as the dearest edit would.
  pb::Change repeat;
  SetId(IdOf(part.share()), &repeat);
  if (decided) repeat.add_edits()->mutable_rename();
  // Only answers that leave no gap in the log can end the doubt of a rank that has lost a call.
  deadline = std::min(deadline, Now() + 2 * options_.write_window / kAsksPerWindow);
  if (collectives_.SupersedesAPart(part, log_.state())) collectives_.Dismiss(IdOf(part.share()));
  auto deciding =
      decided ? decide(std::move(repeat), kLatest)
              : collectives_.Join(part, from.account, log_.state().version, deadline, decide);
  auto response = co_await deciding;
  // A rank that has lost a call can start again only once its own part has expired.
  if (response.ok() && response->verdict() == pb::CommitResponse::VERDICT_TOO_OLD &&
      !log_.state().HasExpired(part))
    co_return NotNow("another rank is sending its part again");
  if (response.ok() && response->verdict() == pb::CommitResponse::VERDICT_REFUSED &&
      response->code() == Raw(TicketWasGivenUp().code()) &&
      !log_.machine().Decided(IdOf(part.share())))
    co_return NotNow("a rank's part gave way while others waited for its room");
  if (!response.ok() || response->verdict() != pb::CommitResponse::VERDICT_COMMITTED) {
    co_return response;
  }
  const std::optional<Outcome> own = log_.machine().Decided(IdOf(part));
  if (own && own->status.ok()) co_return response;
  // This very try may have committed, which no verdict can say.
  if (!log_.machine().Decided(IdOf(part.share())))
    co_return Status(Code::kUnavailable, "the answer was delayed past the write window");
  if (Version{part.began()} < log_.state().horizon)
    co_return Verdict(pb::CommitResponse::VERDICT_TOO_OLD);
  co_return Verdict(
      pb::CommitResponse::VERDICT_REFUSED,
      Error(Code::kAlreadyExists, "another process wrote as rank {}; give each run a new key",
            part.share().rank()));
}

Task<Result<pb::CommitResponse>> CommitService::Decide(const pb::Change& request,
                                                       const Origin& from, bool vouched) {
  if (request.prepared().empty() && IsTooLarge(request)) co_return TooLarge();
  if (log_.IsCommitter() && !request.give_up() && !OnlyRevokes(request) &&
      !log_.machine().Decided(IdOf(request))) {
    if (const Status noted = co_await bookmark_.Foresee(); !noted.ok())
      co_return NotNow(noted.message());
  }
  if (!log_.IsCommitter()) co_return NotNow("the committer has changed");
  pb::Record record;
  pb::Change& change = *record.mutable_change();
  change = request;
  Sign(log_.state(), change, from);
  if (change.give_up()) change.set_began(Raw(log_.state().version));
  if (auto answer = co_await Screen(change, from, vouched)) co_return *std::move(answer);
  // A repeat has not been screened, so it must not reach the log, which may forget its id
  // meanwhile.
  const std::optional<Outcome> decided = log_.machine().Decided(IdOf(change));
  const bool repeat = decided && !Sabotaged("forget-decided-ids");
  BacklogBudget& backlog = checkpointer_.backlog();
  const double queued_bytes = repeat ? 0 : backlog.BytesOf(change);
  backlog.AddQueued(queued_bytes);
  absl::Cleanup queued = [&] { backlog.AddQueued(-queued_bytes); };
  if (!repeat) co_await PlaceNewArrays(runtime_, log_.state(), change);
  const Result<Outcome> outcome = repeat ? *decided : co_await appender_.Append(std::move(record));
  std::move(queued).Invoke();
  if (outcome.code() == Code::kOutdated) co_return NotNow(outcome.status().message());
  UPWELL_CO_TRY(outcome);

  // The log may have forgotten that it committed, and a member have given its ids up since.
  const bool forgotten = Version{request.began()} < log_.state().horizon;
  const bool given_up =
      outcome->status.code() == Code::kCancelled || outcome->status.cause() == Cause::kTicketUsed;
  if (outcome->status.code() == Code::kOutdated || (given_up && forgotten && !request.give_up())) {
    const bool too_old = log_.state().HasExpired(request);
    pb::CommitResponse response =
        Verdict(too_old ? pb::CommitResponse::VERDICT_TOO_OLD : pb::CommitResponse::VERDICT_RESTAGE,
                outcome->status);
    // The log remembers verdicts for one window, so the writer must ask again well within that.
    response.set_retry_after_ms(options_.write_window / kAsksPerWindow / 1ms);
    co_return response;
  }
  // That refusal says that an earlier commit was made.
  if (outcome->status.cause() == Cause::kTicketUsed && !Sabotaged("confirm-by-refusal"))
    UPWELL_CO_TRY(co_await bookmark_.AwaitSynced(LastUseOfTickets(log_.machine(), request)));
  if (!outcome->status.ok())
    co_return Verdict(pb::CommitResponse::VERDICT_REFUSED, outcome->status);
  UPWELL_CO_TRY(co_await bookmark_.AwaitSynced(outcome->version));
  if (EditsCatalog(request)) co_await EndOldLeases(log_, caller_, outcome->version);
  if (log_.state().closed && OnlyRevokes(request))
    UPWELL_CO_TRY(co_await AwaitFlushed(outcome->version));
  pb::CommitResponse response = Verdict(pb::CommitResponse::VERDICT_COMMITTED);
  response.set_version(Raw(outcome->version));
  response.set_created(outcome->created);
  co_return response;
}

// A closed cluster may lose its disks and its log at any moment. The writer asks again if this
// fails.
Task<Status> CommitService::AwaitFlushed(Version version) {
  checkpointer_.Want(version);
  for (const MonotonicTime end = Now() + options_.failure_timeout;
       !checkpointer_.Flushed(version);) {
    if (!co_await log_.NextBatch(end))
      co_return Error(Code::kUnavailable, "it is in effect, but the archive does not have it yet");
  }
  co_return Status();
}

// Even a refused change takes room in the log, so one that is sure to be refused is kept out.
Task<std::optional<pb::CommitResponse>> CommitService::Screen(pb::Change& change,
                                                              const Origin& from, bool vouched) {
  for (bool passed_barrier = false;; passed_barrier = true) {
    if (log_.machine().Decided(IdOf(change))) co_return std::nullopt;
    const bool too_old = log_.state().HasExpired(change);
    const Status foreseen = too_old ? Status() : Foresee(change, from, vouched);
    if (!too_old && foreseen.ok()) break;
    if (passed_barrier) {
      co_return Verdict(
          too_old ? pb::CommitResponse::VERDICT_TOO_OLD : pb::CommitResponse::VERDICT_TURNED_AWAY,
          foreseen);
    }
    // This node may have been deposed, and so be behind.
    const Status passed = co_await barriers_.Pass();
    if (!passed.ok()) co_return NotNow(passed.message());
  }
  change.clear_receipts();
  CondenseAcks(change);
  PackPrepared(change);
  if (!change.prepared_ids().empty() && IsTooLarge(change)) co_return TooLarge();
  co_return HoldBack(change, from);
}

// The log cannot be trimmed while the archive is away, and a day of a model's commits must fit.
void CommitService::CondenseAcks(pb::Change& change) {
  const LogState& state = log_.state();
  if (change.parts().empty() || !change.prepared().empty() || EditsCatalog(change) ||
      !checker_.Check(state, *state.catalog, change).ok()) {
    return;
  }
  change.clear_ack_shards();
  change.clear_ack_members();
  change.set_acks_checked_at(Raw(state.version));
}

Status CommitService::Foresee(const pb::Change& change, const Origin& from, bool vouched) {
  const LogState& state = log_.state();
  UPWELL_LET(rights, RightsOf(state, from.account));
  if (Version{change.began()} > state.version) {
    return {Code::kInvalidArgument, "the change began in the future"};
  }
  if (!change.give_up()) UPWELL_TRY(state.CheckOpenFor(change));
  if (from.account.access == Access::kRead) {
    const auto serves_reads = [](const pb::Edit& edit) {
      return edit.has_take_snapshot() || edit.has_release_snapshot() || edit.has_note_served();
    };
    if (!EditsCatalog(change) || change.give_up() || WritesCells(change) ||
        !std::ranges::all_of(change.edits(), serves_reads)) {
      return {Code::kPermissionDenied, "this change needs a token that may write"};
    }
    if (change.ByteSizeLong() > kMaxReaderChangeBytes) {
      return Error(Code::kLimitExceeded, "a reader's change may take {} bytes",
                   kMaxReaderChangeBytes);
    }
  }
  UPWELL_TRY(CheckSeesArraysOf(rights, *state.catalog, change));
  if (WritesCells(change) && !vouched) UPWELL_TRY(receipts_.Check(state, change, from.account));
  // A trial doubles the edits' cost on this node, so those who may edit anything are spared it.
  if (rights.MayWrite("") || !EditsCatalog(change)) return {};
  // A ticket that has been used would fail by its own first commit, and gets a plainer answer.
  const auto is_used = [&](const pb::Change& part) {
    return log_.machine().Decided(IdOf(part)).has_value();
  };
  if (std::ranges::any_of(change.prepared(), is_used)) return {};
  pb::Change trial = change;
  for (pb::Edit& edit : *trial.mutable_edits()) {
    if (!edit.has_create_array()) continue;
    // The search for a placement is dear, so it comes later. Any placement gets the same verdict.
    pb::Edit::CreateArray& create = *edit.mutable_create_array();
    create.mutable_shard_strides()->Resize(create.spec().shape_size(), 0);
  }
  return ApplyEdits(state, trial).status();
}

std::optional<pb::CommitResponse> CommitService::HoldBack(const pb::Change& change,
                                                          const Origin& from) {
  if (WritesCells(change) &&
      (TooMuchIsUnarchived(log_.machine().unarchived(), options_) ||
       !queue_.Admit(IdOf(change), !checkpointer_.backlog().IsSpent(), Now()))) {
    checkpointer_.Want(log_.state().version);
    // Tickets may be nearly a window old, so they cannot wait for their writer's first hold.
    if (!change.prepared_ids().empty()) checkpointer_.horizons().Hold(Version{change.began()});
    pb::CommitResponse response =
        NotNow("the archive is behind: too many writes are waiting for it");
    response.set_last_archived(Raw(checkpointer_.last_archived()));
    return response;
  }
  // An admin must be able to revoke the very user who filled the log.
  if (from.account.access >= Access::kAdmin && OnlyRevokes(change)) return std::nullopt;
  if (OnlyFrees(change) ? checkpointer_.ReserveIsFull() : checkpointer_.LogIsFull()) {
    return NotNow("the log is full of recent changes; send fewer or smaller attributes and boxes");
  }
  const std::int64_t cost_bytes = CostOf(change);
  if (cost_bytes == 0) return std::nullopt;
  const std::int64_t room_bytes =
      std::max(kLeastRoomBytes, options_.limits.log_bytes / 8 * 3 - checkpointer_.HeldBytes());
  const Duration wait = shares_.Take(from, cost_bytes, room_bytes, Now());
  if (wait == Duration{}) return std::nullopt;
  pb::CommitResponse response = NotNow(
      "this client has had its share of the log for now; edit less often, or send smaller "
      "attributes");
  response.set_retry_after_ms(
      std::chrono::ceil<std::chrono::milliseconds>(std::min(wait, kLongestRetryPause)).count());
  return response;
}

}  // namespace upwell
