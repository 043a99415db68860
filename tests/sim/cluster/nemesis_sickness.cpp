// Faults that leave a node alive, but slow or partly out of reach.
#include "sim/cluster/nemesis.h"

namespace upwell::sim {

Duration Nemesis::SicknessLength() { return FaultLength() + dice_.OneOf<Duration>({0s, 4s}); }

// Evenly, or in fits and starts as under a quota.
Task<> Nemesis::SlowProcessor(Machine& victim) {
  Process& process = *victim.process;
  const absl::Cleanup heal = [&process] {
    process.SlowDown(1);
    process.Resume();
  };
  const MonotonicTime end = Now() + SicknessLength();
  if (dice_.Chance(0.5)) {
    process.SlowDown(dice_.OneOf({10, 100, mild() ? 300 : 3000}));
    co_await SleepUntil(end);
  }
  for (const Duration period = dice_.OneOf<Duration>({100ms, 200ms}); Now() < end;) {
    process.Pause();
    co_await Sleep(period * 9 / 10);
    process.Resume();
    co_await Sleep(period / 10);
  }
}

// The rates are to a run's kilobytes what 100 Mbit/s is to a real job.
Task<> Nemesis::SlowLink(Machine& victim) {
  const SimNetwork::HostLink bad = dice_.OneOf<SimNetwork::HostLink>(
      {{.bytes_per_s = 50e3}, {.latency = 50ms}, {.loss_chance = mild() ? 0.02 : 0.2}});
  return Override(world_.network().host_links[victim.host], bad, SicknessLength());
}

Task<> Nemesis::CutFromClients(Machine& victim) {
  std::vector<std::pair<std::string, std::string>> links;
  const bool outgoing = dice_.Chance(0.5);
  for (const Process* client : workload_.processes()) {
    if (client->host() == victim.host) continue;
    links.emplace_back(client->host(), victim.host);
    if (outgoing) std::swap(links.back().first, links.back().second);
  }
  return CutFor(std::move(links), SicknessLength());
}

Task<> Nemesis::CutFromPeers(Machine& victim) {
  std::vector<std::pair<std::string, std::string>> links;
  for (const Machine& peer : cluster_.machines) {
    if (&peer == &victim) continue;
    links.insert(links.end(), {{peer.host, victim.host}, {victim.host, peer.host}});
  }
  return CutFor(std::move(links), SicknessLength());
}

Task<> Nemesis::BlockPort(Machine& victim) {
  SimNetwork& network = world_.network();
  using enum SimNetwork::Firewall;
  network.SetFirewall(victim.host, dice_.OneOf({kDrops, kRejects, kDeadProxy}));
  const absl::Cleanup open = [&] { network.SetFirewall(victim.host, kOpen); };
  // Its own requests may get nowhere either, so that it does not hear what the others make of it.
  std::vector<std::pair<std::string, std::string>> links;
  if (dice_.Chance(0.5)) {
    links.emplace_back(victim.host, SimLogStore::kHost);
    for (const Machine& peer : cluster_.machines) {
      if (&peer != &victim) links.emplace_back(peer.host, victim.host);
    }
  }
  co_await CutFor(std::move(links), SicknessLength());
}

// With a second fault, a stale read is no broken promise. So only mild runs have these.
Task<> Nemesis::Freeze(Machine& victim) {
  if (!mild()) co_return;
  const bool of_client = dice_.Chance(0.5);
  Process& process = of_client ? *dice_.Pick(workload_.processes()) : *victim.process;
  Trace("{} freezes", process.host());
  {
    process.Freeze();
    const absl::Cleanup resume = [&process] { process.Resume(); };
    co_await Sleep(FaultLength());
  }
  workload_.Burst();
}

}  // namespace upwell::sim
