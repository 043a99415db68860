#include "host/services/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/scope.h"
#include "runtime/log_store.h"

namespace upwell {
namespace {

constexpr const char* kTxnMethod = "/etcdserverpb.KV/Txn";
constexpr Duration kCallTimeout = 4s;
// etcd silently drops what it had forwarded to a leader that died, so waiting longer is useless
// then. But giving up is useless when its disk is merely slow. Hence tries overlap.
constexpr Duration kHedgeDelay = 120ms;
// An etcd that is slow from load must not get more of it, so slow answers stretch that up to here.
constexpr Duration kMaxHedgeDelay = 2s;
constexpr Duration kStretchLife = 2s;
constexpr Duration kHedgeDelayPerByte = 200ns;
// By then an election is over, so more tries would only add load.
constexpr std::size_t kMaxTriesAtOnce = 12;
// After every member has refused once.
constexpr Duration kRefusalDelay = 50ms;
// Its gRPC code also stands for passing overload, so only the text tells.
constexpr std::string_view kFullAlarm = "database space exceeded";
// What etcd says of a request past its limit, and what gRPC says of one far past it.
constexpr std::array<std::string_view, 2> kTooLarge = {"request is too large", "larger than max"};
constexpr Duration kWarningInterval = 1min;

bool IsRefusedForSize(const Status& status) {
  return std::ranges::any_of(kTooLarge, [&](std::string_view text) {
    return status.message().find(text) != std::string::npos;
  });
}

Result<etcd::TxnResponse> ParseAnswer(const etcd::Txn& txn, const std::string& answer) {
  etcd::TxnResponse response;
  if (!response.ParseFromString(answer) ||
      response.outcomes_size() !=
          (response.conditions_held() ? txn.then_size() : txn.otherwise_size())) {
    return Error(Code::kUnavailable, "etcd sent a malformed answer");
  }
  return response;
}

std::set<std::size_t> DamagedIn(const EtcdClient::Question& question,
                                const EtcdClient::Answers& answers) {
  std::set<std::size_t> damaged;
  for (const auto& [member, answer] : answers) {
    if (question.judge(answer) == EtcdClient::Soundness::kDamaged) damaged.insert(member);
  }
  return damaged;
}

}  // namespace

EtcdClient::EtcdClient(std::vector<GrpcClient> members) : members_(members.size()) {
  for (std::size_t member = 0; member < size(); ++member)
    Replace(member, std::move(members[member]));
}

void EtcdClient::Replace(std::size_t member, GrpcClient client) {
  const std::string address = client.address();
  members_[member] = &clients_.try_emplace(address, std::move(client)).first->second;
  lost_votes_.erase(member);
}

Task<Result<etcd::TxnResponse>> EtcdClient::Run(const etcd::Txn& txn) {
  Result<etcd::TxnResponse> response = etcd::TxnResponse();
  const Collect take = [&](std::size_t /*member*/, const std::string& answer) -> std::size_t {
    response = ParseAnswer(txn, answer);
    return 0;
  };
  UPWELL_CO_TRY(co_await Call(kTxnMethod, Bytes::Copy(txn.SerializeAsString()), 1, take));
  co_return response;
}

Task<Result<etcd::TxnResponse>> EtcdClient::RunOn(std::size_t member, const etcd::Txn& txn) {
  const auto answer =
      co_await Within(Now() + kCallTimeout,
                      members_[member]->Call(kTxnMethod, Bytes::Copy(txn.SerializeAsString())));
  if (!answer || !answer->ok())
    co_return Error(Code::kUnavailable, "etcd: {} does not answer", members_[member]->address());
  co_return ParseAnswer(txn, **answer);
}

Task<EtcdClient::Answers> EtcdClient::RunOnAll(const etcd::Txn& txn) {
  std::vector<Task<Result<etcd::TxnResponse>>> asking;
  for (std::size_t member = 0; member < size(); ++member) asking.push_back(RunOn(member, txn));
  auto responses = co_await WhenAll(std::move(asking));
  Answers answers;
  for (std::size_t member = 0; member < size(); ++member) {
    if (responses[member].ok()) answers[member] = *std::move(responses[member]);
  }
  co_return answers;
}

std::vector<std::size_t> EtcdClient::Winners(const Question& question,
                                             const Answers& answers) const {
  const std::set<std::size_t> damaged = DamagedIn(question, answers);
  std::vector<std::size_t> most;
  for (const auto& [member, answer] : answers) {
    if (damaged.contains(member)) continue;
    std::vector<std::size_t> alike;
    for (const auto& [other, theirs] : answers) {
      if (other == member || (!damaged.contains(other) && question.alike(answer, theirs)))
        alike.push_back(other);
    }
    if (alike.size() > most.size()) most = std::move(alike);
  }
  if (2 * most.size() <= answers.size() - damaged.size()) return {};
  const bool is_proven = question.judge(answers.at(most.front())) == Soundness::kProven;
  const bool wins =
      most.size() >= half() || most.size() + damaged.size() >= (is_proven ? half() : size());
  return wins ? most : std::vector<std::size_t>();
}

Task<Result<std::vector<etcd::TxnResponse>>> EtcdClient::Agree(const Question& question) {
  Answers answers;
  std::vector<std::size_t> winners;
  const Collect count = [&](std::size_t member, const std::string& answer) -> std::size_t {
    if (auto response = ParseAnswer(question.txn, answer); response.ok())
      answers[member] = *std::move(response);
    winners = Winners(question, answers);
    if (winners.empty() && DamagedIn(question, answers).size() == size()) return 0;
    return winners.empty() ? half() - std::min(answers.size(), half() - 1) : 0;
  };
  const Status status =
      co_await Call(kTxnMethod, Bytes::Copy(question.txn.SerializeAsString()), half(), count);
  if (!status.ok() && answers.size() >= std::max<std::size_t>(half(), 2))
    co_return Error(
        Code::kUnavailable,
        "etcd: its members give different answers, and have no majority; start any that is down");
  UPWELL_CO_TRY(status);
  if (winners.empty()) {
    co_return Error(
        Code::kDataLoss,
        "the log is damaged in every member of etcd; recover the cluster from its archive");
  }
  if (std::ranges::count(winners, preferred_) == 0) preferred_ = winners.front();
  std::vector<etcd::TxnResponse> agreed;
  for (auto& [member, answer] : answers) {
    if (std::ranges::count(winners, member) > 0) {
      agreed.push_back(std::move(answer));
    } else {
      lost_votes_[member] = question;
    }
  }
  co_return agreed;
}

std::vector<std::size_t> EtcdClient::Losers(const Question& question,
                                            const Answers& answers) const {
  const std::vector<std::size_t> winners = Winners(question, answers);
  std::vector<std::size_t> losers;
  for (const auto& [member, answer] : answers) {
    if (!winners.empty() && std::ranges::count(winners, member) == 0) losers.push_back(member);
  }
  return losers;
}

// A write may come between the members' answers, so a member must lose twice.
Task<std::vector<std::string>> EtcdClient::FindOutvoted(const Question& question) {
  Answers answers = co_await RunOnAll(question.txn);
  std::set<std::size_t> found = DamagedIn(question, answers);
  for (const std::size_t member : Losers(question, answers)) lost_votes_[member] = question;
  for (const auto suspects = lost_votes_; const auto& [member, lost] : suspects) {
    if (found.contains(member)) continue;
    answers = co_await RunOnAll(lost.txn);
    found.merge(DamagedIn(lost, answers));
    std::erase_if(answers, [&](const auto& answer) { return found.contains(answer.first); });
    if (std::ranges::count(Losers(lost, answers), member) > 0) found.insert(member);
    if (!found.contains(member)) lost_votes_.erase(member);
  }
  std::vector<std::string> addresses;
  for (const std::size_t member : found) addresses.push_back(members_[member]->address());
  co_return addresses;
}

Task<Status> EtcdClient::Compact(std::int64_t revision) {
  etcd::Compaction request;
  request.set_revision(revision);
  const Collect ignore = [](std::size_t, const std::string&) -> std::size_t { return 0; };
  co_return co_await Call("/etcdserverpb.KV/Compact", Bytes::Copy(request.SerializeAsString()), 1,
                          ignore);
}

Task<std::optional<etcd::MemberStatus>> EtcdClient::StatusOf(std::size_t member) {
  const auto answer = co_await Within(
      Now() + kCallTimeout, members_[member]->Call("/etcdserverpb.Maintenance/Status", Bytes()));
  etcd::MemberStatus status;
  if (!answer || !answer->ok() || !status.ParseFromString(**answer)) co_return std::nullopt;
  co_return status;
}

Task<Result<bool>> EtcdClient::MoveLeaderFrom(std::vector<std::size_t> unfit) {
  if (unfit.size() == members_.size()) co_return false;
  std::optional<std::size_t> leader;
  for (const std::size_t member : unfit) {
    const auto status = co_await StatusOf(member);
    if (status && status->leader() == status->header().member()) leader = member;
  }
  if (!leader) co_return false;

  const Future<std::uint64_t> successor;
  const auto ask = [&](std::size_t member) -> Task<> {
    const auto status = co_await StatusOf(member);
    if (status && !status->is_learner()) successor.Set(status->header().member());
  };
  Scope asking;
  for (std::size_t member = 0; member < members_.size(); ++member) {
    if (std::ranges::count(unfit, member) == 0) asking.Spawn(ask(member));
  }
  if (!co_await successor.Wait(Now() + kCallTimeout))
    co_return Error(Code::kUnavailable, "etcd: no member on another machine answers");
  etcd::MoveLeader request;
  request.set_successor(successor.value());
  const auto moved = co_await Within(
      Now() + kCallTimeout, members_[*leader]->Call("/etcdserverpb.Maintenance/MoveLeader",
                                                    Bytes::Copy(request.SerializeAsString())));
  if (!moved) co_return Error(Code::kUnavailable, "etcd: its leader did not hand over in time");
  UPWELL_CO_TRY(*moved);
  co_return true;
}

Task<Status> EtcdClient::Call(std::string method, Bytes request, std::size_t needed,
                              Collect collect) {
  const MonotonicTime deadline = Now() + kCallTimeout;
  Status outcome = Error(Code::kUnavailable, "too few members answered in time");
  auto decided = [&] { return outcome.code() != Code::kUnavailable; };
  Signal try_ended;
  auto try_member = [&](std::size_t member) -> Task<> {
    const MonotonicTime began = Now();
    auto answer = co_await members_[member]->Call(method, request);
    if (decided()) co_return;
    if (answer.ok()) {
      stretch_ = {2 * (Now() - began), Now() + kStretchLife};
      const std::size_t needed_before = std::exchange(needed, collect(member, *answer));
      if (needed > 0 && needed < needed_before) co_return;  // The rest have been asked already.
      if (needed == 0) {
        outcome = {};
        preferred_ = member;
      }
    } else if (!IsRefusedForSize(answer.status())) {
      outcome = answer.status();
    } else {
      outcome = Error(Code::kLimitExceeded,
                      "etcd refuses a request of {} bytes; give it a --max-request-bytes of at "
                      "least its default, 1.5 MiB",
                      request.size());
    }
    try_ended.NotifyAll();
  };

  Scope tries;
  const Duration stretch = Now() < stretch_.until ? stretch_.delay : 0ns;
  const Duration hedge_delay =
      std::clamp(stretch, kHedgeDelay, kMaxHedgeDelay) + kHedgeDelayPerByte * request.size();
  const std::size_t first = preferred_;
  const std::size_t at_once = needed;
  for (std::size_t count = 1; !decided() && Now() < deadline; ++count) {
    if (count > at_once) ++repeats_;
    tries.Spawn(try_member((first + count - 1) % members_.size()));
    if (count < at_once) continue;
    const MonotonicTime hedge = tries.size() < kMaxTriesAtOnce ? Now() + hedge_delay : deadline;
    const bool ended = co_await try_ended.Wait(std::min(deadline, hedge));
    if (ended && !decided() && count % members_.size() == 0) {
      co_await try_ended.Wait(Now() + kRefusalDelay);
    }
  }
  if (outcome.ok() || outcome.code() == Code::kLimitExceeded) co_return outcome;
  // Tries that were neither answered nor refused: etcd may be slower than a whole call.
  if (tries.size() > 1) stretch_ = {2 * hedge_delay, Now() + kStretchLife};
  if (const std::string& message = outcome.message(); message.ends_with(kFullAlarm)) {
    const Status full = Error(Code::kUnavailable,
                              "{}, and stays so until an operator frees it: see \"A full "
                              "etcd\" in docs/recovery.md",
                              kLogStoreIsFull);
    // Callers retry without a word.
    if (Now() >= next_warning_) {
      spdlog::error("{}", full.message());
      next_warning_ = Now() + kWarningInterval;
    }
    co_return full;
  }
  co_return Error(Code::kUnavailable, "etcd: {}", outcome.message());
}

}  // namespace upwell
