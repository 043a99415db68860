#include "node/member/log_witness.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/scope.h"
#include "wire/probe_method.h"

namespace upwell {

Task<Status> AwaitLogWitness(const LogView& log, const NodeOptions& options, Caller& caller,
                             Follower& follower, NodeId bookmarked) {
  const LogState& state = log.state();
  const std::uint64_t batch = state.last_batch;
  const bool has_formed = state.shards.front().home_owner != NodeId{};
  std::vector<std::uint32_t> nodes;
  for (const auto& [id, member] : state.members) {
    const bool is_own =
        options.id != NodeId{} ? member.node == options.id : log.AddressOf(id) == options.address;
    if (is_own || member.node == bookmarked) co_return Status();
    if (!state.nodes.at(member.node).drained) nodes.push_back(Raw(member.node));
  }
  if (!has_formed || nodes.empty() || batch <= options.trust_log_through) co_return Status();
  // A member that runs either is the committer, or will soon log something to change that.
  const std::string committer = log.AddressOf(state.committer);
  const pb::ProbeRequest request;
  for (int tries = 1; state.last_batch == batch; ++tries) {
    const MonotonicTime next = Now() + options.failure_timeout;
    if ((co_await caller.Call<ProbeMethod>(committer, request, next)).ok()) break;
    if (tries == 3) {
      spdlog::warn(
          "waiting to start until one of the nodes {} has started, since only they can tell "
          "whether etcd has its newest data. If none of them can, and etcd was surely not put back "
          "to an earlier copy, start this node with trust_log_through = {}",
          fmt::join(nodes, ", "), batch);
    }
    co_await SleepUntil(next);
    const Status read = co_await follower.DirectBarrier();
    if (read.code() != Code::kUnavailable) UPWELL_CO_TRY(read);
  }
  co_return Status();
}

}  // namespace upwell
