#include "node/committer/old_leases.h"

#include "base/scope.h"
#include "wire/peer_methods.h"

namespace upwell {

// The extra quarter covers clocks that run 10% fast and slow.
Duration LongestOldLease(const LogState& state) {
  return state.level < Level::kRelease05 ? Duration(state.found.lease_ns()) / 4 * 5 : Duration{};
}

Task<> EndOldLeases(const LogView& log, Caller& caller, Version version) {
  const Duration longest = LongestOldLease(log.state());
  if (longest == Duration{}) co_return;
  const auto tell = [&](MemberId member, bool raise_alarms) -> Task<bool> {
    pb::EndLeasesRequest request;
    request.set_member(Raw(member));
    request.set_version(Raw(version));
    request.set_raise_alarms(raise_alarms);
    const MonotonicTime over = Now() + longest;
    if ((co_await caller.Call<EndLeasesMethod>(log.AddressOf(member), request, over)).ok())
      co_return true;
    if (!raise_alarms) co_await SleepUntil(over);
    co_return false;
  };
  // A silent member may be paused together with its readers, whom the others must then warn.
  for (const bool raise_alarms : {false, true}) {
    std::vector<Task<bool>> calls;
    for (const auto& [member, entry] : log.state().members) {
      const NodeEntry& node = log.state().nodes.at(entry.node);
      if (node.member != member || Level{node.registration.level()} < Level::kRelease05)
        calls.push_back(tell(member, raise_alarms));
    }
    if (std::ranges::all_of(co_await WhenAll(std::move(calls)), std::identity())) break;
  }
}

}  // namespace upwell
