#include "client/write/write.h"

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "base/limits.h"
#include "base/sabotage.h"
#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/write/staging.h"
#include "client/write/tickets.h"
#include "log/edits.h"
#include "log/encoding.h"
#include "log/prepared.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// A write that the horizon overtakes this often is too slow ever to commit.
constexpr int kMaxIds = 3;
// With more for each shard, a write's bytes cost more than its messages. The hop through a combiner
// then pays only if each rank is a process, since those may be thousands, and not if ranks are
// threads that share connections. See journal/write-path.md.
constexpr std::int64_t kSmallBytesPerShard = 8 * kKiB;
constexpr int kLeastThreadedWrites = 4;
constexpr std::size_t kShapesCheckedAtOnce = 32;
// Waiting in line is no lack of progress, so the timeout runs only after this many turns in vain.
constexpr int kFreeGiveWays = 4;
constexpr Duration kFirstGiveWayPause = 250ms;
constexpr Duration kLastGiveWayPause = 4s;
constexpr Duration kGiveUpTimeout = 250ms;
constexpr Duration kLastTryMargin = 250ms;

// Members free the pieces only on the log's word, or their receipts would stop being true. If this
// fails, the horizon frees them.
Task<> GiveUp(Client& client, WriteId id, Duration timeout = kGiveUpTimeout) {
  pb::Change request;
  SetId(id, &request);
  request.set_give_up(true);
  for (Retry brief(client, timeout); !brief.expired(); co_await brief.Pause()) {
    const auto answer =
        co_await AskCommitter<CommitMethod>(client, request, brief, "give up", nullptr, [] {});
    if (!answer.ok() || answer->verdict() != pb::CommitResponse::VERDICT_NOT_NOW) break;
    client.StartRefresh();
  }
}

// One change under one id, from its first piece to the log's last word.
class Attempt {
 public:
  Attempt(Client& client, PlannedChange& change, Goal goal, bool& in_doubt)
      : client_(client),
        change_(change),
        goal_(goal),
        message_(change.message),
        in_doubt_(in_doubt),
        id_{client.runtime().Random(), client.runtime().Random()},
        retry_(client),
        reservations_(client, id_, goal == Goal::kPrepare || change.message.has_share()),
        staging_(client, change, id_, retry_) {}

  // Gives nothing if the change came too late, and may start again under a new id. One that has
  // had to give way `queues` for its room before it sends anything.
  Task<std::optional<Result<Version>>> Run(bool queues) {
    SetId(id_, &message_);
    if (queues) UPWELL_CO_TRY(co_await reservations_.Await(change_, retry_));
    std::optional<Result<Version>> outcome;
    if (goal_ == Goal::kCommit) {
      outcome = co_await Commit();
    } else {
      const Status staged = co_await Stage();
      outcome = staged.ok() ? Result<Version>(Version{}) : staged;
    }
    if (!in_doubt_ && !(outcome && outcome->ok()) && staging_.began_sending())
      co_await GiveUp(client_, id_);
    co_return outcome;
  }

 private:
  const ClusterMap::Node* ChooseCombiner(const ClusterView::Routes& routes) const;
  Task<Version> Combine();
  Task<Status> Stage();
  Task<std::optional<Result<Version>>> Commit();
  Task<Result<pb::CommitResponse>> Propose();
  Task<Status> AwaitMap(std::uint64_t version);
  void NoteTry(Version began);
  bool ProvesExpired(const pb::CommitResponse& response);
  Status Fail(const Status& cause) const;

  Client& client_;
  const PlannedChange& change_;
  const Goal goal_;
  pb::Change& message_;
  // Whether the log may have taken a request, or may yet. Only its verdict can end that.
  bool& in_doubt_;
  bool doubted_before_try_ = false;
  int tries_ = 0;
  std::uint32_t ranks_arrived_ = 0;
  bool goes_direct_ = false;
  Version combined_at_ = kLatest;  // The `began` of a request to combine it, if that is in doubt.
  Version doubt_began_ = kLatest;  // No request that is in doubt began later.
  Version undecided_through_{};    // None of them had committed by this position.
  MonotonicTime tried_at_;
  const WriteId id_;
  Retry retry_;
  Reservations reservations_;
  Staging staging_;
};

Status Refusal(const pb::CommitResponse& response) {
  const bool known = response.code() > 0 && response.code() < Raw(Code::kWrongNode);
  return {known ? static_cast<Code>(response.code()) : Code::kInvalidArgument, response.message()};
}

// The owner of the largest piece, which neighbouring ranks mostly have in common. Null unless it is
// a small write in a crowd.
const ClusterMap::Node* Attempt::ChooseCombiner(const ClusterView::Routes& routes) const {
  std::int64_t bytes = 0;
  for (const PieceRef& piece : change_.pieces) bytes += piece.bytes;
  const bool pays = bytes <= staging_.shard_count() * kSmallBytesPerShard ||
                    client_.view().most_writes() < kLeastThreadedWrites;
  if (!client_.crowded() || !pays || routes.map->level() < Level::kRelease03 || bytes == 0 ||
      bytes > client_.options().large_call_bytes() || !message_.prepared().empty() ||
      message_.claim_key() != 0 || (EditsCatalog(message_) && !message_.has_share())) {
    return nullptr;
  }
  const ShardId shard = std::ranges::max_element(change_.pieces, {}, &PieceRef::bytes)->shard;
  for (const ClusterMap::Member& member : routes.map->WriteSet(shard)) {
    if (member.role == pb::ROLE_SERVING && !routes.suspects.contains(member.node))
      return routes.map->Find(member.node);
  }
  return nullptr;
}

// Tries once. Gives no version unless it has committed.
Task<Version> Attempt::Combine() {
  if (ChooseCombiner(*client_.view().routes()) == nullptr) co_return Version{};
  combined_at_ = co_await client_.RecentPosition();
  const auto routes = client_.view().routes();
  const ClusterMap::Node* node = ChooseCombiner(*routes);
  if (node == nullptr) co_return Version{};
  pb::StageRequest request;
  *request.mutable_whole() = message_;
  request.mutable_whole()->set_began(Raw(combined_at_));
  std::vector cells{PackPieces(change_, change_.pieces, /*compresses=*/true, request)};
  NoteTry(combined_at_);
  doubted_before_try_ = in_doubt_;
  const MonotonicTime began = Now();
  const auto hopeless = [&]() -> Task<bool> {
    if (!co_await client_.Probe(NodeId{node->id()}, kWriterPatience)) co_return true;
    co_await Sleep(std::min((Now() - began) / 2, kLongestWriterPause));
    co_return false;
  };
  const auto reply = co_await Unless(
      client_.caller().Call<StageMethod>(node->address(), request, retry_.deadline(),
                                         std::move(cells), &in_doubt_),
      retry_, kWriterPatience, hopeless);
  // A request that was turned away at the door never reached the log.
  if (reply && reply->code() == Code::kPermissionDenied) in_doubt_ = doubted_before_try_;
  tries_ = in_doubt_ && !(reply && reply->ok()) ? 1 : 0;
  in_doubt_ = tries_ > 0;
  if (!in_doubt_) combined_at_ = kLatest;
  if (!reply || !reply->ok()) co_return Version{};
  client_.NoteCrowded((*reply)->message.crowded());
  client_.NotePosition(Version{(*reply)->message.committed()});
  co_return Version{(*reply)->message.committed()};
}

Task<Status> Attempt::Stage() {
  if (!message_.parts().empty()) {
    UPWELL_CO_TRY(co_await staging_.Complete(tries_ == 0 ? &reservations_ : nullptr));
    staging_.Attest(message_);
    // If that request has committed, the log must still know, or else refuse this one.
    if (in_doubt_ && !Sabotaged("forget-combined-try"))
      message_.set_began(std::min(message_.began(), Raw(combined_at_)));
  }
  if (!message_.prepared().empty()) co_return co_await CompletePrepared(client_, message_, retry_);
  co_return Status();
}

Task<std::optional<Result<Version>>> Attempt::Commit() {
  if (message_.parts().empty()) message_.set_began(Raw(co_await client_.RecentPosition()));
  if (const Version version = co_await Combine(); version != Version{}) co_return version;
  while (true) {
    if (const Status staged = co_await Stage(); !staged.ok()) co_return Fail(staged);
    const auto response = co_await Propose();
    if (!response.ok()) {
      // A request that was turned away at the door never reached the log.
      if (response.code() == Code::kPermissionDenied) in_doubt_ = doubted_before_try_;
      co_return Fail(response.status());
    }
    const Duration round_trip = response->ranks_arrived() > 0 ? Duration{} : Now() - tried_at_;
    client_.NotePosition(Version{response->version()});
    client_.NoteMapVersion(response->map_version());
    const bool expired = ProvesExpired(*response);
    switch (response->verdict()) {
      case pb::CommitResponse::VERDICT_COMMITTED:
        co_return Version{response->version()};
      case pb::CommitResponse::VERDICT_REFUSED:
        if (Refusal(*response).code() == Code::kCancelled && message_.has_share()) {
          in_doubt_ = false;
          co_return Status(Code::kUnavailable, "another rank gave the collective write up");
        }
        if (Refusal(*response).code() == Code::kCancelled && !change_.parts.empty()) {
          // A member gave it up. Before level 3, the log may have forgotten an earlier try's
          // verdict.
          in_doubt_ = doubted_before_try_ && client_.view().map()->level() < Level::kRelease03;
          co_return Fail(
              {Code::kNoSpace, "the write fell silent while others waited for its room"});
        }
        in_doubt_ = false;
        co_return Refusal(*response);
      case pb::CommitResponse::VERDICT_TURNED_AWAY:
        in_doubt_ = doubted_before_try_;
        co_return Fail(Refusal(*response));
      case pb::CommitResponse::VERDICT_TOO_OLD:
        in_doubt_ = doubted_before_try_ && !expired;
        if (!message_.prepared().empty()) co_return Fail(StaleTicket());
        if (!in_doubt_) co_return std::nullopt;
        co_return Fail({Code::kUnavailable, "the commit was delayed past the write window"});
      case pb::CommitResponse::VERDICT_NOT_NOW:
        in_doubt_ = doubted_before_try_;
        retry_.NoteObstacle({Code::kUnavailable, response->message()});
        if (response->ranks_arrived() > ranks_arrived_) retry_.NoteProgress();
        ranks_arrived_ = std::max(ranks_arrived_, response->ranks_arrived());
        if (response->ranks_arrived() == 0) client_.StartRefresh();
        co_await SleepUntil(std::min(Now() + response->retry_after_ms() * 1ms, retry_.deadline()));
        // A try that the deadline cut short would turn this plain failure into a doubt.
        if (!in_doubt_ && retry_.deadline() - Now() < kLastTryMargin + 2 * round_trip) {
          co_return retry_.GiveUp("commit");
        }
        break;
      default:
        // The doubt stays: a copy of the request could arrive again, under another write set.
        retry_.NoteObstacle({Code::kUnavailable, "its shards kept changing hands"});
        break;
    }
    co_await retry_.Pause();
    if (const Status map = co_await AwaitMap(response->map_version()); !map.ok()) {
      co_return Fail(map);
    }
  }
}

// After a lost answer it sends the same request again, whatever the map says by then: that is the
// only way to learn whether the first one committed.
Task<Result<pb::CommitResponse>> Attempt::Propose() {
  const auto before_try = [this] {
    ++tries_;
    tried_at_ = Now();
    doubted_before_try_ = in_doubt_;
    NoteTry(Version{message_.began()});
  };
  // A second try would leave it in doubt whether tickets are stale or used, so their commit looks
  // before it goes, and then keeps to its way for longer.
  MonotonicTime detour_from = Now();
  if (const auto map = client_.view().map(); !message_.prepared().empty() && map->committer()) {
    std::ignore = co_await client_.Probe(NodeId{map->committer()->id()}, kWriterPatience);
    detour_from += client_.options().timeout / 2;
  }
  // A crowd goes by the connections that it has, which spares the committer a handshake and two
  // system calls for each rank.
  while (!retry_.expired()) {
    const auto routes = client_.view().routes();
    const ClusterMap& map = *routes->map;
    const bool unreachable =
        map.committer() != nullptr && routes->suspects.contains(NodeId{map.committer()->id()});
    const bool spares =
        !goes_direct_ && client_.crowded() && !message_.parts().empty() && message_.edits().empty();
    const ClusterMap::Node* node = map.committer();
    if (map.level() >= Level::kRelease03 &&
        (unreachable || spares || (message_.has_share() && !goes_direct_))) {
      const std::vector<NodeId> contacts = client_.Contacts();
      if (!contacts.empty()) node = map.Find(contacts.front());
      client_.RecheckSuspects(*routes);
    }
    if (node != nullptr) {
      before_try();
      const MonotonicTime deadline = message_.has_share() ? retry_.deadline() : kNever;
      const auto deposed = [&]() -> Task<bool> {
        if (node != map.committer()) co_return false;
        co_return co_await IsDeposed(client_, *node);
      };
      const auto hopeless = [&]() -> Task<bool> {
        if (co_await deposed()) co_return true;
        // A silent committer may be replaced while its probe waits.
        const std::optional<bool> alive = co_await Unless(
            client_.Probe(NodeId{node->id()}, kWriterPatience), retry_, kMapPollPeriod, deposed);
        if (!alive) co_return true;
        if (!*alive)
          co_return node != map.committer() ||
              (map.level() >= Level::kRelease03 && !unreachable && Now() >= detour_from);
        // It is only busy, or other ranks are late. A node that forwards watches the committer
        // itself.
        if (node != map.committer())
          co_await Sleep(std::min((Now() - tried_at_) / 2, kLongestWriterPause));
        co_return false;
      };
      auto reply = co_await Unless(
          client_.caller().Call<CommitMethod>(node->address(), message_, deadline, {}, &in_doubt_),
          retry_, node == map.committer() ? kMapPollPeriod : kWriterPatience, hopeless);
      if (reply && reply->ok()) co_return std::move((*reply)->message);
      if (reply && !MayPass(reply->code())) co_return reply->status();
      if (reply) retry_.NoteObstacle(reply->status());
      retry_.NoteSilence(Silence(*node).message());
      goes_direct_ = true;
      if (reply) std::ignore = co_await client_.Probe(NodeId{node->id()}, {});
    } else {
      retry_.NoteSilence("the cluster has no committer");
    }
    co_await retry_.Pause();
    if (client_.view().map() == routes->map) UPWELL_CO_TRY(co_await RefreshWithin(client_, retry_));
  }
  co_return retry_.GiveUp("commit");
}

Task<Status> Attempt::AwaitMap(std::uint64_t version) {
  while (client_.view().map()->version() < version && !retry_.expired()) {
    UPWELL_CO_TRY(co_await RefreshWithin(client_, retry_));
    if (client_.view().map()->version() < version) co_await retry_.Pause();
  }
  co_return Status();
}

void Attempt::NoteTry(Version began) {
  if (in_doubt_) {
    doubt_began_ = std::max(doubt_began_, began);
  } else {
    doubt_began_ = undecided_through_ = began;
  }
}

// Whether no request under this id has committed, or ever can. The log forgets, so that takes
// answers which together cover all of it since the first request. Tickets and collective writes
// commit under other ids as well.
bool Attempt::ProvesExpired(const pb::CommitResponse& response) {
  const std::uint64_t from = response.undecided_from();
  if (from == 0 || message_.has_share() || !message_.prepared().empty()) return false;
  if (from > Raw(undecided_through_) + 1 && !Sabotaged("overlook-forgotten-verdicts")) return false;
  undecided_through_ = std::max(undecided_through_, Version{response.version()});
  return doubt_began_ < Version{from};
}

Status Attempt::Fail(const Status& cause) const {
  if (!in_doubt_ || Sabotaged("unknown-as-unavailable")) return cause;
  return Error(Code::kOutcomeUnknown, "the change may or may not have committed ({}); read to see",
               cause.message());
}

Task<Result<Version>> RunAttempts(Client& client, PlannedChange& change, Goal goal,
                                  bool* in_doubt) {
  ClusterView& view = client.view();
  if (const int writes = ++view.writes(); writes > view.most_writes()) view.most_writes() = writes;
  const absl::Cleanup ended = [&] { --view.writes(); };
  bool unwatched = false;
  int gave_way = 0;
  std::optional<Retry> giving_way;
  Duration longest_pause = kFirstGiveWayPause;
  const Retry patience(client);  // One that the committer holds back expires too.
  for (int overtaken = 0; overtaken < kMaxIds || !patience.expired();) {
    Attempt attempt(client, change, goal, in_doubt != nullptr ? *in_doubt : unwatched);
    auto outcome = co_await attempt.Run(gave_way > 0);
    if (!outcome) {
      ++overtaken;
      continue;
    }
    if (outcome->code() != Code::kNoSpace) co_return *std::move(outcome);
    if (++gave_way == 1) continue;
    // Even with its room reserved, a write may meet a full disk. Those that do come back at
    // different times.
    if (!giving_way || gave_way <= kFreeGiveWays) giving_way.emplace(client);
    giving_way->NoteObstacle(outcome->status());
    if (giving_way->expired()) co_return giving_way->GiveUp("write");
    const Duration pause(client.runtime().Random() % longest_pause.count());
    co_await SleepUntil(std::min(Now() + pause, giving_way->deadline()));
    longest_pause = std::min(2 * longest_pause, kLastGiveWayPause);
  }
  co_return Status(Code::kUnavailable,
                   "the write took longer than the cluster's write window each time; split it");
}

Task<Status> KnowCluster(Client& client) {
  for (Retry retry(client); client.view().map()->shard_count() == 0; co_await retry.Pause()) {
    if (retry.expired()) co_return retry.GiveUp("reach the cluster");
    UPWELL_CO_TRY(co_await RefreshWithin(client, retry));
  }
  co_return Status();
}

// A part's conditions are checked when it is prepared, while it can still be built again.
Task<Status> CheckShapesNow(Client& client, const Transaction& transaction) {
  std::vector<edit::ExpectShape> expected;
  for (const Edit& edit : transaction.edits) {
    if (const auto* expect = std::get_if<edit::ExpectShape>(&edit)) expected.push_back(*expect);
  }
  co_return co_await ForEach(
      expected.size(), kShapesCheckedAtOnce, [&](std::size_t i) -> Task<Status> {
        UPWELL_CO_LET(known, co_await RefreshArray(client, ArrayId{expected[i].array}));
        const auto facts = known->facts();
        const bool same = facts->entry.shape_version == Version{expected[i].shape_version};
        co_return same ? Status() : ShapeChanged(facts->entry);
      });
}

Task<Result<PlannedChange>> PlanPart(Client& client, const Transaction& transaction) {
  if (!transaction.tickets.empty()) {
    co_return Error(Code::kInvalidArgument, "tickets can be committed, but not prepared again");
  }
  UPWELL_CO_TRY(co_await KnowCluster(client));
  UPWELL_CO_TRY(co_await CheckShapesNow(client, transaction));
  auto change = co_await PlanChange(client, transaction, Goal::kPrepare);
  UPWELL_CO_TRY(change);
  auto& edits = *change->message.mutable_edits();
  edits.erase(std::remove_if(edits.begin(), edits.end(), std::mem_fn(&pb::Edit::has_expect_shape)),
              edits.end());
  co_return change;
}

Task<Result<Version>> CommitShare(Client& client, const Transaction& transaction, bool* in_doubt) {
  const RankPart& share = *transaction.share;
  const std::string name = fmt::format("{} {}", share.number, share.key);
  const WriteId id{Checksum(name, 1), Checksum(name, 2)};
  auto change = co_await PlanPart(client, transaction);
  if (change.code() == Code::kShapeChanged) co_return change.status();  // The rank may try again.
  if (client.view().map()->level() < Level::kRelease03) std::ignore = co_await client.RefreshMap();
  Result<Version> outcome = Status(Code::kCancelled, "this rank gave the collective write up");
  if (!change.ok()) {
    outcome = change.status();
  } else if (client.view().map()->level() < Level::kRelease03) {
    outcome = Status(Code::kInvalidArgument, "a collective write needs all nodes to be upgraded");
  } else if (!share.abandoned) {
    pb::Change::Share& out = *change->message.mutable_share();
    SetId(id, &out);
    out.set_rank(share.rank);
    out.set_ranks(share.ranks);
    outcome = co_await RunAttempts(client, *change, Goal::kCommit, in_doubt);
  }
  // The other ranks wait to hear of a failure that is this rank's own.
  const bool timed_out =
      outcome.code() == Code::kUnavailable || outcome.code() == Code::kOutcomeUnknown;
  if (!outcome.ok())
    co_await GiveUp(client, id, timed_out ? kGiveUpTimeout : client.options().timeout);
  co_return outcome;
}

}  // namespace

Task<Result<Version>> Commit(Client& client, const Transaction& transaction, bool* in_doubt) {
  if (transaction.share) co_return co_await CommitShare(client, transaction, in_doubt);
  UPWELL_CO_LET(change, co_await PlanChange(client, transaction, Goal::kCommit));
  if (!transaction.tickets.empty()) UPWELL_CO_TRY(co_await KnowCluster(client));
  UPWELL_CO_TRY(AddTickets(client, transaction.tickets, change.message));
  if (change.message.edits().empty() && !WritesCells(change.message)) co_return Version{};
  co_return co_await RunAttempts(client, change, Goal::kCommit, in_doubt);
}

Task<Result<std::string>> Prepare(Client& client, const Transaction& transaction) {
  if (transaction.share)
    co_return Error(Code::kInvalidArgument, "a collective write needs no tickets");
  UPWELL_CO_LET(change, co_await PlanPart(client, transaction));
  UPWELL_CO_TRY(co_await RunAttempts(client, change, Goal::kPrepare, nullptr));
  co_return MakeTicket(client, change.message);
}

Task<Status> StageForOthers(Client& client, PlannedChange& change) {
  change.for_others = true;
  co_return (co_await RunAttempts(client, change, Goal::kPrepare, nullptr)).status();
}

Task<Result<Version>> CommitUnderClaim(Client& client, const Transaction& transaction,
                                       std::uint64_t key) {
  UPWELL_CO_LET(change, co_await PlanChange(client, transaction, Goal::kCommit));
  change.message.set_claim_key(key);
  co_return co_await RunAttempts(client, change, Goal::kCommit, nullptr);
}

Task<Result<Version>> CommitEdit(Client& client, pb::Edit edit, bool* in_doubt) {
  PlannedChange change;
  *change.message.add_edits() = std::move(edit);
  co_return co_await RunAttempts(client, change, Goal::kCommit, in_doubt);
}

}  // namespace upwell
