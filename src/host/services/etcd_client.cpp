#include "host/services/etcd_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/scope.h"
#include "runtime/log_store.h"

namespace upwell {
namespace {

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

}  // namespace

Task<Result<etcd::TxnResponse>> EtcdClient::Run(const etcd::Txn& txn) {
  UPWELL_CO_LET(answer,
                co_await Call("/etcdserverpb.KV/Txn", Bytes::Copy(txn.SerializeAsString())));
  etcd::TxnResponse response;
  if (!response.ParseFromString(answer) ||
      response.outcomes_size() !=
          (response.conditions_held() ? txn.then_size() : txn.otherwise_size())) {
    co_return Error(Code::kUnavailable, "etcd sent a malformed answer");
  }
  co_return response;
}

Task<Status> EtcdClient::Compact(std::int64_t revision) {
  etcd::Compaction request;
  request.set_revision(revision);
  co_return (co_await Call("/etcdserverpb.KV/Compact", Bytes::Copy(request.SerializeAsString())))
      .status();
}

Task<std::optional<etcd::MemberStatus>> EtcdClient::StatusOf(std::size_t member) {
  const auto answer = co_await Within(
      Now() + kCallTimeout, members_[member].Call("/etcdserverpb.Maintenance/Status", Bytes()));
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
      Now() + kCallTimeout, members_[*leader].Call("/etcdserverpb.Maintenance/MoveLeader",
                                                   Bytes::Copy(request.SerializeAsString())));
  if (!moved) co_return Error(Code::kUnavailable, "etcd: its leader did not hand over in time");
  UPWELL_CO_TRY(*moved);
  co_return true;
}

Task<Result<std::string>> EtcdClient::Call(std::string method, Bytes request) {
  const MonotonicTime deadline = Now() + kCallTimeout;
  Result<std::string> outcome = Error(Code::kUnavailable, "no member answered in time");
  auto decided = [&] { return outcome.code() != Code::kUnavailable; };
  Signal try_ended;
  auto try_member = [&](std::size_t member) -> Task<> {
    const MonotonicTime began = Now();
    auto answer = co_await members_[member].Call(method, request);
    if (decided()) co_return;
    outcome = std::move(answer);
    if (outcome.ok()) {
      preferred_ = member;
      stretch_ = {2 * (Now() - began), Now() + kStretchLife};
    } else if (IsRefusedForSize(outcome.status())) {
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
  for (std::size_t count = 1; !decided() && Now() < deadline; ++count) {
    if (count > 1) ++repeats_;
    tries.Spawn(try_member((first + count - 1) % members_.size()));
    const MonotonicTime hedge = tries.size() < kMaxTriesAtOnce ? Now() + hedge_delay : deadline;
    const bool ended = co_await try_ended.Wait(std::min(deadline, hedge));
    if (ended && !decided() && count % members_.size() == 0) {
      co_await try_ended.Wait(Now() + kRefusalDelay);
    }
  }
  if (outcome.ok() || outcome.code() == Code::kLimitExceeded) co_return outcome;
  // Tries that were neither answered nor refused: etcd may be slower than a whole call.
  if (tries.size() > 1) stretch_ = {2 * hedge_delay, Now() + kStretchLife};
  if (const std::string& message = outcome.status().message(); message.ends_with(kFullAlarm)) {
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
  co_return Error(Code::kUnavailable, "etcd: {}", outcome.status().message());
}

}  // namespace upwell
