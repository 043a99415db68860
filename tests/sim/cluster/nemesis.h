// Inflicts seeded faults, and an operator's commands, on a cluster under load.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <string>
#include <vector>

#include "sim/cluster/setup.h"
#include "sim/cluster/testbed.h"
#include "sim/cluster/watchers.h"
#include "sim/cluster/workload.h"

namespace upwell::sim {

// Each run draws only some kinds of fault, so that those strike often and together. Destroying it
// ends every fault.
class Nemesis {
 public:
  Nemesis(Testbed& testbed, Workload& workload, Watchers& watchers, const Setup& setup);

 private:
  struct Fault {
    const char* name;
    Task<> (Nemesis::*inflict)(Machine&);
    Severity least = Severity::kHarsh;
  };

  Task<> Run();
  Task<> AwaitBadMoment();
  Task<> Inflict(Fault fault, Machine& victim);
  Machine& ChooseVictim();
  Duration FaultLength();
  bool mild() const { return severity_ == Severity::kMild; }
  bool reckless() const { return severity_ == Severity::kReckless; }
  std::size_t Staying() const { return cluster_.machines.size() - testbed_.draining.size(); }
  std::size_t FewestMachines() const { return mild() ? 3 : 2; }
  std::vector<std::string> Hosts();

  // Gives a setting another value for a while.
  template <typename T>
  Task<> Override(T& setting, T value, Duration at_least = {});
  Task<> CutFor(std::vector<std::pair<std::string, std::string>> links, Duration at_least = {});

  // In nemesis_processes.cpp.
  Task<> Crash(Machine& victim);
  Task<> CrashAll(Machine& victim);
  Task<> Die(Machine& victim);
  Task<> Pause(Machine& victim);
  Task<> StopGracefully(Machine& victim);
  Task<> StopAll(Machine& victim);
  Task<> Upgrade(Machine& victim);
  Task<> KillClient(Machine& victim);
  Task<> PauseClient(Machine& victim);
  Task<> AddNode(Machine& victim);
  Task<> Drain(Machine& victim);
  Task<> Rebalance(Machine& victim);
  Task<> Flush(Machine& victim);
  Task<> BackUp(Machine& victim);
  Task<> Repair(Machine& victim);
  Task<> AcceptLosses(Machine& victim);
  Task<> Evict(Machine& victim);

  // In nemesis_copies.cpp.
  Task<> ChangeCopies(Machine& victim);
  Task<> FailTogether(Machine& victim);
  // With the other nodes of its machine. It may wipe their disks.
  Task<> Fail(std::vector<Machine*> nodes);

  // In nemesis_sickness.cpp.
  Duration SicknessLength();
  Task<> SlowProcessor(Machine& victim);
  Task<> SlowLink(Machine& victim);
  Task<> CutFromClients(Machine& victim);
  Task<> CutFromPeers(Machine& victim);
  Task<> BlockPort(Machine& victim);
  Task<> FreezeClient(Machine& victim);
  Task<> FreezeMachine(Machine& victim);
  Task<> FreezeAll(std::vector<Process*> processes, Duration length);

  // In nemesis_devices.cpp.
  Task<> CutOff(const std::vector<std::string>& side, Duration at_least = {});
  Task<> Isolate(Machine& victim);
  Task<> IsolateWithNotary(Machine& victim);
  Task<> LoseDatagrams(Machine& victim);
  Task<> Partition(Machine& victim);
  Task<> CutOneWay(Machine& victim);
  Task<> ResetConnections(Machine& victim);
  Task<> UpsetNetwork(Machine& victim);
  Task<> UpsetDisk(Machine& victim);
  Task<> ReplaceDisk(Machine& victim);
  Task<> RotDisk(Machine& victim);
  Task<> UpsetLog(Machine& victim);
  Task<> UpsetArchive(Machine& victim);
  Task<> SwapArchive(Machine& victim);
  Task<> DamageOneObject(Machine& victim);
  Task<> DamageArchive(Machine& victim);
  Task<> DamageAndRestoreArchive(Machine& victim);
  // Gives them as they were.
  Task<std::map<std::string, std::string>> DamageObjects(bool for_good);
  void Damage(std::string name);

  // In nemesis_objects.cpp.
  Task<> SickenObjects(Dice dice);

  Testbed& testbed_;
  Cluster& cluster_;
  Workload& workload_;
  Watchers& watchers_;
  World& world_;
  Dice& dice_;
  const Severity severity_;
  const Duration longest_fault_;
  std::vector<Fault> faults_;
  Machine* last_victim_ = nullptr;
  Machine* damaged_ = nullptr;  // Its disk has lost data that may have only one other copy.
  bool damage_is_latent_ = false;
  bool has_damaged_object_ = false;
  bool backing_up_ = false;
  int deaths_ = 0;  // From which the cluster is not yet whole again.
  bool freezing_ = false;
  std::vector<const void*> overridden_;
  Scope tasks_;
};

template <typename T>
Task<> Nemesis::Override(T& setting, T value, Duration at_least) {
  if (std::ranges::count(overridden_, &setting) > 0) co_return;
  overridden_.push_back(&setting);
  const absl::Cleanup restore = [&, before = std::exchange(setting, value)] {
    setting = before;
    std::erase(overridden_, &setting);
  };
  co_await Sleep(std::max(at_least, FaultLength()));
}

}  // namespace upwell::sim
