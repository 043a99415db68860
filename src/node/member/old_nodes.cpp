#include "node/member/old_nodes.h"

#include <spdlog/spdlog.h>

#include "base/scope.h"
#include "wire/peer_methods.h"

namespace upwell {
namespace {

Task<> AwaitStopped(std::string address, Caller& caller, Duration timeout) {
  const pb::Empty request;
  for (bool warned = false;; warned = true) {
    // Only a refused hello fails a poll in this way.
    const auto reply = co_await caller.Call<PollMethod>(address, request, Now() + timeout);
    if (reply.code() != Code::kInvalidArgument) co_return;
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
