#include "node/member/election.h"

#include <spdlog/spdlog.h>

#include "base/sabotage.h"
#include "node/replica/call_committer.h"
#include "placement/evidence.h"

namespace upwell {
namespace {

// Later turns are shared, so that many dead members do not hold up an election for long. Not by
// all, since hundreds of candidates at once keep etcd too busy to take any of them.
constexpr int kSingleTurns = 16;
constexpr int kMembersPerLateTurn = 8;
// Without a majority, a node leads only after the log has shown no committer for this many
// timeouts.
constexpr int kPatienceAlone = 5;
// Each costs a candidate a handshake, and the poll has a quarter of a timeout.
constexpr std::size_t kMostVoters = 33;
// A candidate's log is often behind, and other nodes may be registering.
constexpr int kAppendsPerCandidacy = 4;

bool IsInQuarantine(const LogState& state, MemberId member) {
  return std::ranges::any_of(state.nodes, [member](const auto& node) {
    return node.second.member == member && !node.second.quarantine.empty();
  });
}

}  // namespace

std::vector<NodeId> ChooseVoters(const LogState& state) {
  std::vector<NodeId> voters;
  for (const auto& [id, node] : state.nodes) {
    if (state.InGoodStanding(node.member) || !node.quarantine.empty()) voters.push_back(id);
  }
  if (voters.size() <= kMostVoters) return voters;
  std::ranges::sort(voters, {}, [](NodeId id) { return Checksum("voter", Raw(id)); });
  voters.resize(kMostVoters);
  return voters;
}

Election::Election(const LogView& log, const NodeOptions& options, Caller& caller,
                   Counters& counters, const Follower& follower, Appender& appender,
                   AdaptiveTimeout& adaptive, Observer& observer, Report report, OnReply on_reply)
    : log_(log),
      options_(options),
      caller_(caller),
      takeovers_(counters["takeovers"]),
      follower_(follower),
      appender_(appender),
      adaptive_(adaptive),
      observer_(observer),
      report_(std::move(report)),
      on_reply_(std::move(on_reply)),
      last_answer_(Now()),
      last_led_(Now()),
      last_record_(Now()) {}

void Election::OnRecord(const AppliedRecord& applied) {
  adaptive_.SetMembers(log_.state().members.size());
  if (applied.record.has_horizon()) last_record_ = Now();
  if (log_.state().committer == committer_) return;
  if (log_.self() != MemberId{} && applied.record.has_lead()) ++takeovers_;
  predecessor_ = {std::exchange(committer_, log_.state().committer), last_answer_};
  last_answer_ = last_led_ = last_record_ = Now();
  last_heartbeat_ = MonotonicTime::min();
  observer_.NoteNews();
}

bool Election::MissesCommitter() const {
  return !log_.IsCommitter() && Now() - last_led_ > Timeout() * 3 / 4;
}

bool Election::IsAbandoned() const {
  return log_.state().committer == MemberId{} ||
         Now() - last_record_ > kPatienceAlone * Timeout() + Turn();
}

// Members try in turn, newest first, since older ones may be left over from before a restart.
Duration Election::Turn() const {
  int turn = 0;
  for (const auto& [id, member] : log_.state().members) {
    turn += id > log_.self() && id != committer_ && log_.state().InGoodStanding(id) ? 1 : 0;
  }
  if (turn > kSingleTurns) turn = kSingleTurns + (turn - kSingleTurns) / kMembersPerLateTurn;
  return turn * Timeout() / kHeartbeatsPerTimeout;
}

Task<> Election::Run() {
  const Duration timeout = options_.failure_timeout;
  Scope heartbeats;
  Scope candidacy;  // Apart, or a slow etcd would silence this member and have it expelled.
  for (;;) {
    const MonotonicTime due = std::min(options_.NextTick(Now(), kHeartbeatsPerTimeout),
                                       Now() + committers_timeout_ / kHeartbeatsPerTimeout);
    co_await observer_.AwaitFinding(due);
    // This node was paused or starved, so the silence proves nothing.
    if (Now() - due > timeout / 4) last_answer_ = last_led_ = last_record_ = Now();
    // A node in quarantine still votes, so it must know whether the committer answers.
    if (!log_.InGoodStanding() && !IsInQuarantine(log_.state(), log_.self())) continue;
    if (!observer_.TakeNews() && RelayWillDo(report_())) {
      last_answer_ = std::max(last_answer_, follower_.in_touch_at());
      last_led_ = std::max(last_led_, follower_.in_touch_at());
      relayed_until_ = Now();
      continue;
    }
    heartbeats.Spawn(SendHeartbeat());
    if (log_.IsCommitter() || !log_.InGoodStanding() || report_().stopping() ||
        candidacy.size() > 0)
      continue;

    const bool vacant = log_.state().committer == MemberId{};
    const Duration overdue = Now() - last_led_ - (vacant ? 0ns : Timeout());
    const bool crashed = observer_.SawCrashOf(log_.state().committer);
    if (crashed || overdue >= Turn())
      candidacy.Spawn(Stand(/*needs_majority=*/!crashed && !IsAbandoned()));
  }
}

// Heartbeats from hundreds of members would fill the committer's thread. So one that has no news,
// and whose relay is in touch with the committer, sends just one in each timeout.
bool Election::RelayWillDo(const pb::HeartbeatRequest& vitals) const {
  const Duration timeout = options_.failure_timeout;
  const bool news = vitals.stopping() || vitals.disk_failed() || vitals.wants_checkpoint() ||
                    vitals.write_back_fails() || vitals.lacks_pieces() || vitals.has_reach() ||
                    Duration(vitals.disk_lag_ns()) > timeout / 4;
  return !news && timeout <= committers_timeout_ && follower_.place().relay != MemberId{} &&
         follower_.IsInTouch() && Now() - timeout < last_heartbeat_;
}

Task<> Election::Stand(bool needs_majority) {
  const MemberId ousted = log_.state().committer;
  if (needs_majority && !co_await HasMajority()) co_return;
  const auto is_open = [&] { return log_.state().committer == ousted && log_.InGoodStanding(); };
  if (!is_open()) co_return;
  spdlog::info("member {} stands for committer", Raw(log_.self()));
  pb::Record lead;
  lead.set_lead(Raw(log_.self()));
  for (int tries = 0; tries < kAppendsPerCandidacy && is_open(); ++tries) {
    if ((co_await appender_.Append(lead)).code() != Code::kOutdated) break;
  }
}

Task<> Election::SendHeartbeat() {
  const MemberId asked = log_.state().committer;
  const Duration timeout = Timeout();
  pb::HeartbeatRequest heartbeat = report_();
  observer_.Report(heartbeat);
  const MonotonicTime began = Now();
  if (const MonotonicTime sent = std::exchange(sent_at_, began); relayed_until_ > sent)
    heartbeat.set_relayed_for_ns((relayed_until_ - sent).count());
  const auto reply = co_await CallCommitter<HeartbeatMethod>(caller_, log_, heartbeat, timeout);
  if (asked != log_.state().committer) co_return;
  if (!reply.ok()) co_return;
  on_reply_(reply->message);
  slow_disk_ = reply->message.slow_disk();
  const Duration told(reply->message.failure_timeout_ns());
  committers_timeout_ = told > 0ns ? told : options_.failure_timeout;
  // A sick committer cannot be relied on to judge itself. So an answer that is late without excuse
  // counts as none, and so do those that come with it.
  if (reply->message.at_ease() && !observer_.MeetsQueues() && Now() - began > timeout / 4)
    late_at_ = Now();
  if (began < late_at_ && !Sabotaged("bear-with-slow-committer")) co_return;
  last_answer_ = last_heartbeat_ = Now();
  if (!log_.IsCommitter()) {
    adaptive_.NoteDelay(Duration(reply->message.delay_ns()), Now());
    adaptive_.NoteLogDelay(Duration(reply->message.log_delay_ns()), Now());
  }
  if (reply->message.leading()) last_led_ = Now();
}

Task<bool> Election::HasMajority() {
  std::size_t voters = 0;
  std::size_t support = 1;
  Signal counted;
  const MonotonicTime deadline = Now() + Timeout() / 4;
  const auto ask = [&](std::string address) -> Task<> {
    const auto reply = co_await caller_.Call<PollMethod>(address, pb::Empty(), deadline);
    support += reply.ok() && reply->message.misses_committer() ? 1 : 0;
    counted.NotifyAll();
  };
  Scope polls;
  const LogState& state = log_.state();
  for (const NodeId id : ChooseVoters(state)) {
    const NodeEntry& node = state.nodes.at(id);
    const bool in_good_standing = state.InGoodStanding(node.member);
    // A node in quarantine may be out of reach, so it counts only in favour.
    voters += in_good_standing ? 1 : 0;
    if ((in_good_standing || !node.quarantine.empty()) && node.member != log_.self() &&
        node.member != state.committer)
      polls.Spawn(ask(state.AddressOf(id)));
  }
  while (2 * support <= voters && polls.size() > 0 && co_await counted.Wait(deadline)) {
  }
  co_return 2 * support > voters;
}

}  // namespace upwell
