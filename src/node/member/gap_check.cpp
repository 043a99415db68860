#include "node/member/gap_check.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "node/member/canvass.h"
#include "placement/spacing.h"

namespace upwell {

Task<Status> GapCheck::Pass() {
  UPWELL_CO_TRY(co_await membership_.RecheckLog());
  if (!SpansMachines(log_.state()) || !follower_.HasGap()) co_return Status();
  if (membership_.log_is_trusted()) co_return Status();
  if (helped_servers_ != nullptr) {
    UPWELL_CO_LET(has_proof, co_await helped_servers_->IsRunByUpwell());
    if (has_proof) co_return Status();
  }
  co_return co_await hearings_.Run(true, [this] { return HearPeers(); });
}

Task<Status> GapCheck::HearPeers() {
  co_await SleepUntil(next_hearing_);
  next_hearing_ = Now() + follower_.Timeout() / 4;
  const MonotonicTime deadline = Now() + follower_.Timeout();
  const LogState& state = log_.state();
  const std::vector<NodeId> voters = ChooseVoters(state);
  std::set<NodeId> nodes(voters.begin(), voters.end());
  const NodeId own = membership_.id();
  if (own != NodeId{}) nodes.insert(own);
  if (nodes.empty()) co_return Status();
  const Spacing spacing(state, nodes);
  std::set<std::size_t> heard;
  if (own != NodeId{}) heard.insert(spacing.MachineOf(own));
  bool one_runs = false;
  FurthestWitness furthest;
  Signal answered;
  const auto ask = [&](NodeId node) -> Task<> {
    const std::string address = state.AddressOf(node);
    const auto reply = co_await caller_.Call<WitnessMethod>(address, {}, deadline);
    if (reply.ok() && furthest.Hear(state, reply->message)) {
      one_runs |= reply->message.runs();
      if (reply->message.has_started()) heard.insert(spacing.MachineOf(node));
    }
    answered.NotifyAll();
  };
  // To wait for all would let the loss of a rack stop the cluster.
  const auto is_enough = [&] {
    const std::size_t machines = spacing.machines().size();
    return one_runs || 2 * heard.size() > machines ||
           (membership_.archive_seen() && 3 * heard.size() >= machines);
  };
  Scope asking;
  for (const NodeId node : nodes) {
    if (node != own && !is_enough()) asking.Spawn(ask(node));
  }
  while (!is_enough() && asking.size() > 0 && co_await answered.Wait(deadline)) {
  }
  const Status reached = co_await furthest.Check(state, follower_);
  if (reached.code() == Code::kDataLoss) exit_.Set(reached);
  UPWELL_CO_TRY(reached);
  const bool had_warned = std::exchange(has_warned_, !is_enough());
  if (is_enough()) co_return Status();
  const Status wait = Error(
      Code::kUnavailable,
      "this node was out of touch, and too few others can say that etcd has its newest data. If "
      "they cannot come back, and etcd was surely not put back to an earlier copy, restart this "
      "node with trust_log_through = {}",
      state.last_batch);
  if (!had_warned) spdlog::warn("{}", wait.message());
  co_return wait;
}

}  // namespace upwell
