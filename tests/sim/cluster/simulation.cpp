#include "sim/cluster/simulation.h"

#include "sim/cluster/nemesis.h"
#include "sim/cluster/revoker.h"
#include "sim/cluster/state_loader.h"

namespace upwell::sim {
namespace {

constexpr Duration kSlowestDiskTime = 9s;  // For an operation that began during a fault.
constexpr Duration kTimeToStop = 6s;

void Announce(Testbed& testbed, const Setup& setup) {
  const NodeOptions& node = setup.cluster.node;
  const char* severity = std::array{"mild", "harsh", "reckless"}.at(Raw(setup.severity));
  const char* scale = std::array{"small", "many", "large"}.at(Raw(setup.scale));
  testbed.witness.outcomes[fmt::format("run: {}, {} chunks", severity, scale)] = 1;
  Trace("{}: {} nodes, {} copies, {} shards, {} chunks, memory {}, disk {}, timeout {} s", severity,
        node.founders, node.copies, node.shards, scale, node.memory_bytes, node.disk_bytes,
        Seconds(node.failure_timeout));
}

void Torment(Testbed& testbed, const Setup& setup) {
  Workload workload(testbed, setup.severity);
  Watchers watchers(testbed, /*hold_cells=*/setup.severity == Severity::kMild);
  const Revoker revoker(testbed);
  const Nemesis nemesis(testbed, workload, watchers, setup);
  testbed.world.RunFor(setup.fault_time);
  testbed.witness.longest_waits.reset();
  Trace("the faults are over");
}

// Under load, and with the nodes running or not. All must stop, and none may serve the past.
bool SurviveOldLog(Testbed& testbed, SimLogStore::Contents old) {
  World& world = testbed.world;
  Cluster& cluster = testbed.cluster;
  if (!world.Run(testbed.DemandWhole())) return false;
  world.RunFor(kSlowestDiskTime);
  SimLogStore::Contents newest;
  {
    const Workload workload(testbed, Severity::kHarsh);
    world.RunFor(world.dice().Between({0s, 1s}));
    Trace("the log goes back");
    const bool restarts = world.dice().Chance(0.5);
    for (Machine& machine : cluster.machines) {
      machine.last_exit = {};
      if (restarts) cluster.PowerOff(machine, world.dice().Between({0s, 1s}));
    }
    cluster.archive.conditions.away = world.dice().Chance(0.5);  // Only the disks can tell then.
    newest = cluster.log.Restore(std::move(old));
    world.RunFor(kTimeToStop);
    cluster.archive.conditions.away = false;
  }
  for (const Machine& machine : cluster.machines) {
    if (machine.drained || machine.last_exit.code() == Code::kDataLoss) continue;
    testbed.witness.Report("goes on with an old log", machine.host);
    return false;
  }
  ++testbed.witness.outcomes["stops for an old log"];
  if (world.dice().Chance(0.5)) return world.Run(testbed.RecoverFromLossOfLog());
  cluster.log.Restore(std::move(newest));
  return true;
}

bool SurviveRestores(Testbed& testbed, const Setup& setup) {
  World& world = testbed.world;
  if (const Status made = world.Run(testbed.BackUp()); !made.ok()) {
    testbed.witness.Report("cannot back up", made.message());
    return false;
  }
  for (auto restores = world.dice().Between(1, 2); restores > 0; --restores) {
    Torment(testbed, setup);
    if (!world.Run(testbed.RestoreBackup())) return false;
  }
  return true;
}

bool SurviveDisaster(Testbed& testbed, const Setup& setup) {
  World& world = testbed.world;
  world.Run(testbed.OpenArrays());
  world.Run(testbed.Flush());
  if (setup.disaster == Disaster::kRestore) return SurviveRestores(testbed, setup);
  SimLogStore::Contents old_log;
  world.After(world.dice().Between({0s, setup.fault_time / 2}),
              [&] { old_log = testbed.cluster.log.Copy(); });
  Torment(testbed, setup);
  if (setup.disaster == Disaster::kOldLog) return SurviveOldLog(testbed, std::move(old_log));
  return world.Run(testbed.RecoverFromLossOfLog());
}

void Play(Testbed& testbed, const Setup& setup) {
  World& world = testbed.world;
  if (setup.disaster != Disaster::kNone && !SurviveDisaster(testbed, setup)) return;
  Torment(testbed, setup);
  Scope vouching;
  if (setup.severity != Severity::kMild) vouching.Spawn(testbed.VouchForWipedNotaries());
  if (setup.severity == Severity::kReckless && !world.Run(testbed.MendLosses())) return;
  world.Run(testbed.Settle());
}

}  // namespace

RunReport Simulate(std::uint64_t seed) {
  World world(seed);
  Setup setup = ChooseSetup(world.dice());
  setup.seed = seed;
  Testbed testbed(world, setup.cluster);
  const StateLoader loader(testbed.cluster.log, testbed.witness);
  Furnish(testbed, setup);
  testbed.witness.projects_reads = true;
  Announce(testbed, setup);
  Play(testbed, setup);

  RunReport report{testbed.witness.Verdict(), world.fingerprint(), testbed.witness.outcomes};
  for (const auto& [name, count] : testbed.node_counters) report.counts["node: " + name] = count;
  report.counts["archive objects removed"] = testbed.cluster.archive.removals;
  report.counts["runs with a trimmed log"] = testbed.cluster.log.last_trimmed() > 0 ? 1 : 0;
  report.counts["simulated seconds"] = world.now() / 1s;
  return report;
}

}  // namespace upwell::sim
