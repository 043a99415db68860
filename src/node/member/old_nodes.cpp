#include "node/member/old_nodes.h"

#include <spdlog/spdlog.h>

#include "base/scope.h"
#include "wire/methods.h"

namespace upwell {
namespace {

bool IsTooOld(const Result<Reply<pb::StatusResponse>>& reply) {
  if (!reply.ok()) return reply.code() == Code::kInvalidArgument;  // It refused the hello.
  const auto known = reply->message.counters().find("known_level_now");
  return known != reply->message.counters().end() && known->second < Raw(kOldestAppendedLevel);
}

Task<> AwaitStopped(std::string address, Caller& caller, Duration timeout) {
  const pb::Empty request;
  for (bool warned = false;; warned = true) {
    const auto reply = co_await caller.Call<StatusMethod>(address, request, Now() + timeout);
    if (!IsTooOld(reply)) co_return;
    if (!warned) {
      spdlog::warn(
          "waiting to start: the node at {} runs a release that is too old to run beside "
          "this one; stop all nodes, and start them with the new release",
          address);
    }
    co_await Sleep(timeout / 4);
  }
}

}  // namespace

Task<> AwaitOldNodesStopped(LogState state, Caller& caller, Duration timeout) {
  if (state.level >= kOldestAppendedLevel) co_return;
  Scope waits;
  for (const auto& [id, member] : state.members) {
    waits.Spawn(AwaitStopped(state.AddressOf(member.node), caller, timeout));
  }
  co_await waits.Join();
}

}  // namespace upwell
