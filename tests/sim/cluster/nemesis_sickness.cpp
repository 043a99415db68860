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

Task<> Nemesis::FreezeClient(Machine& /*victim*/) {
  co_await FreezeAll({dice_.Pick(workload_.processes())}, FaultLength());
}

Task<> Nemesis::FreezeMachine(Machine& victim) {
  if (std::exchange(freezing_, true)) co_return;
  const absl::Cleanup thaw = [this] { freezing_ = false; };
  std::vector<Process*> processes = cluster_.ProcessesBeside(victim);
  if (!mild()) {
    for (Machine& other : cluster_.machines) {
      if (!dice_.Chance(0.3)) continue;
      for (Process* process : cluster_.ProcessesBeside(other)) {
        if (std::ranges::count(processes, process) == 0) processes.push_back(process);
      }
    }
  }
  co_await FreezeAll(processes, SicknessLength());
}

Task<> Nemesis::FreezeAll(std::vector<Process*> processes, Duration length) {
  Scope deaf;
  // What is sent to a paused machine comes only when TCP repeats it.
  if (!mild()) {
    std::vector<std::pair<std::string, std::string>> links;
    for (const std::string& host : Hosts()) {
      if (std::ranges::count(processes, host, &Process::host) > 0) continue;
      for (const Process* process : processes) links.emplace_back(host, process->host());
    }
    deaf.Spawn(CutFor(std::move(links), length + dice_.Between({0s, 400ms})));
  }
  for (Process* process : processes) {
    Trace("{} freezes", process->host());
    process->Freeze();
  }
  {
    const absl::Cleanup resume = [&] {
      for (Process* process : processes) process->Resume();
    };
    for (const MonotonicTime end = Now() + length; Now() < end; workload_.Burst())
      co_await SleepUntil(std::min(end, Now() + 700ms));
    watchers_.LookAround(processes);
  }
  co_await deaf.Join();
}

}  // namespace upwell::sim
