#include "client/write/write_hold.h"

#include <algorithm>

#include "client/cluster/retry.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// Other ranks, with the same timeout, wait for word of this one.
constexpr int kHoldsPerTimeout = 4;
constexpr int kTriesPerHoldPeriod = 4;

}  // namespace

Duration HoldPeriod(Client& client) {
  return std::min(client.view().map()->write_window() / kHoldsPerWindow,
                  client.options().timeout / kHoldsPerTimeout);
}

// Any node passes it on, so thousands of ranks need no connection to the committer.
Task<> KeepHolding(Client& client, std::function<pb::HoldRequest()> describe) {
  const MonotonicTime began = Now();
  Duration period = HoldPeriod(client);
  std::size_t failures = 0;
  for (MonotonicTime next = began + period;;) {
    co_await SleepUntil(next);
    next = Now() + period / kTriesPerHoldPeriod;
    const auto map = client.view().map();
    std::vector<std::string> addresses;
    for (const NodeId id : client.Contacts()) {
      if (const ClusterMap::Node* node = map->Find(id)) addresses.push_back(node->address());
    }
    if (addresses.empty()) continue;
    std::ranges::stable_partition(addresses, [&](const std::string& address) {
      return client.caller().StandingWith(address).open.has_value();
    });
    const std::string& address = addresses[failures % addresses.size()];
    // On a connection that is open already, it may have to wait behind cells.
    const Channel channel =
        failures == 0 ? client.caller().StandingWith(address).nearest : Channel::kControl;
    pb::HoldRequest request = describe();
    request.set_age_ms((Now() - began) / 1ms);
    request.set_pass_on(true);
    const auto reply = co_await client.caller().Call<HoldMethod>(
        address, request, Now() + period / 2, {}, nullptr, 0, channel);
    if (!reply.ok() && !MayPass(reply.code())) co_return;
    if (!reply.ok()) {
      ++failures;
      continue;
    }
    period = std::min<Duration>(HoldPeriod(client), reply->message.again_ms() * 1ms);
    next = Now() + period;
  }
}

}  // namespace upwell
