// The testbed's second site.
#include <absl/cleanup/cleanup.h>

#include "client/cluster/calls.h"
#include "node/standby/standby_methods.h"
#include "recovery/take_over.h"
#include "sim/cluster/testbed.h"
#include "sim/cluster/workload.h"

namespace upwell::sim {
namespace {

constexpr Duration kStandbyPoll = 250ms;
constexpr Duration kLatestRequest = 20s;
constexpr Duration kDowntime = 3s;

}  // namespace

Task<> Testbed::NameStandby() {
  pb::StandbyRequest request;
  request.set_place("/standby");
  for (;; co_await Sleep(kStandbyPoll)) {
    const auto named = co_await AskCommitter<StandbyMethod>(client, request, "name a standby");
    if (named.ok()) co_return;
    last_news_ = named.status().message();
  }
}

Task<> Testbed::AwaitStandby() {
  const std::int64_t began = witness.Tick();
  const pb::StandbyRequest request;
  for (std::uint64_t wanted = 0;; co_await Sleep(kStandbyPoll)) {
    const auto standby = co_await AskCommitter<StandbyMethod>(client, request, "ask");
    last_news_ = standby.ok() ? standby->trouble() : standby.status().message();
    if (!standby.ok()) continue;
    if (wanted == 0) {
      wanted = standby->last_change();
      co_await Flush();
    } else if (standby->through() >= wanted) {
      break;
    }
  }
  standby_through_ = std::max(standby_through_, began);
  ++witness.outcomes["the standby catches up"];
}

Task<> Testbed::UpsetStandby() {
  Dice& dice = world.dice();
  const auto await = [&]() -> Task<> {
    for (;; co_await Sleep(dice.Between({0s, 4s}))) co_await AwaitStandby();
  };
  Scope awaiting;
  awaiting.Spawn(await());
  const auto calm = [this] {
    standby_.conditions = {};
    standby_.full = standby_.read_only = false;
    standby_.garble_chance = 0;
  };
  const absl::Cleanup end = calm;
  for (;; calm()) {
    co_await Sleep(dice.Between({0s, 2s}));
    standby_.conditions = {.latency = {100us, dice.OneOf<Duration>({1ms, 40ms, 500ms})},
                           .away = dice.Chance(0.1),
                           .lost_request_chance = dice.OneOf({0.0, 0.05, 0.3}),
                           .lost_reply_chance = dice.OneOf({0.0, 0.05}),
                           .late_chance = 1,
                           .lateness = {1ms, kLatestRequest}};
    standby_.full = dice.Chance(0.1);
    standby_.read_only = dice.Chance(0.1);
    standby_.garble_chance = dice.Chance(0.1) ? 0.3 : 0;
    co_await Sleep(dice.Between({0s, 3s}));
  }
}

Task<bool> Testbed::TakeOver() {
  SimLogStore second_log(world);
  {
    const Workload workload(*this, Severity::kHarsh);
    co_await Sleep(world.dice().Between({0s, 2s}));
    Trace("the second site takes over");
    standby_.conditions.latency.most = world.dice().OneOf<Duration>({1ms, 100ms});
    const auto taken = co_await TakeStandbyOver(world.runtime(), second_log, standby_);
    if (!taken.ok()) {
      witness.Report("cannot take over", taken.status().message());
      co_return false;
    }
    co_await Sleep(world.dice().Between({0s, 3s}));
  }
  ++witness.outcomes["take-overs"];
  const OperationId point = witness.ImplySnapshot(standby_through_);
  cluster.StartAll();
  for (Machine& machine : cluster.machines) cluster.PowerOff(machine, kLatestRequest + kDowntime);
  co_await Sleep(kLatestRequest);

  // The machines stand in for the second site's, and the two places change their parts.
  for (Machine& machine : cluster.machines) {
    cluster.PowerOff(machine, kDowntime);
    machine.disk.Restore({});
  }
  auto first_archive = cluster.archive.objects;
  cluster.archive.RestoreFrom(standby_.objects);
  standby_.RestoreFrom(std::move(first_archive));
  standby_.conditions = {};
  cluster.log.Restore(second_log.Copy());
  cluster.has_pulsed = false;
  lost_log_ = true;
  std::destroy_at(&client);
  std::construct_at(&client, world.runtime(), std::make_shared<ClusterView>(cluster.seeds()));
  co_return co_await ReadRecovered(point);
}

}  // namespace upwell::sim
