#include "sim/cluster/revoker.h"

#include <algorithm>

#include "client/catalog/users.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

constexpr double kActiveChance = 0.3;
constexpr DurationRange kPause{0ms, 500ms};
constexpr Duration kCallPatience = 300ms;

}  // namespace

Revoker::Revoker(Testbed& testbed)
    : testbed_(testbed), process_(testbed.cluster.StartProcess("revoker")) {
  if (testbed.world.dice().Chance(kActiveChance)) process_.Spawn(Run());
}

Task<> Revoker::Run() {
  Client admin(process_, std::make_shared<ClusterView>(testbed_.cluster.seeds()));
  for (;;) {
    const std::string name = fmt::format("user-{:x}", process_.Random());
    const User user{.name = name, .read = {""}};
    const bool added = (co_await AddUser(admin, user, name)).ok();
    Caller caller(process_, {.token = name});
    const bool served = added && co_await IsServed(caller);
    co_await Sleep(testbed_.world.dice().Between(kPause));
    if (!served || !(co_await RevokeUser(admin, name)).ok()) continue;
    ++testbed_.witness.outcomes["revocations"];
    if (co_await IsServed(caller)) testbed_.witness.Report("serves a revoked user", name);
  }
}

Task<bool> Revoker::IsServed(Caller& user) {
  const pb::HintRequest request;
  std::vector<Task<Result<Reply<pb::Empty>>>> calls;
  for (const Machine& machine : testbed_.cluster.machines) {
    calls.push_back(user.Call<HintMethod>(machine.address, request, Now() + kCallPatience));
  }
  const auto replies = co_await WhenAll(std::move(calls));
  co_return std::ranges::any_of(replies, [](const auto& reply) { return reply.ok(); });
}

}  // namespace upwell::sim
