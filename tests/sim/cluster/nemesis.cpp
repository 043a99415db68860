#include "sim/cluster/nemesis.h"

namespace upwell::sim {

Nemesis::Nemesis(Testbed& testbed, Workload& workload, Watchers& watchers, const Setup& setup)
    : testbed_(testbed),
      cluster_(testbed.cluster),
      workload_(workload),
      watchers_(watchers),
      world_(testbed.world),
      dice_(world_.dice()),
      severity_(setup.severity),
      longest_fault_(setup.longest_fault) {
  std::vector<Fault> all{
      {"crash", &Nemesis::Crash, Severity::kMild},
      {"crash of all nodes", &Nemesis::CrashAll},
      {"death of a machine", &Nemesis::Die, Severity::kMild},
      {"pause", &Nemesis::Pause, Severity::kMild},
      {"graceful stop", &Nemesis::StopGracefully, Severity::kMild},
      {"graceful stop of all nodes", &Nemesis::StopAll},
      {"rolling upgrade", &Nemesis::Upgrade, Severity::kMild},
      {"client death", &Nemesis::KillClient},
      {"client pause", &Nemesis::PauseClient},
      {"add-node", &Nemesis::AddNode, Severity::kMild},
      {"drain", &Nemesis::Drain, Severity::kMild},
      {"rebalance", &Nemesis::Rebalance, Severity::kMild},
      {"rebalance --copies", &Nemesis::ChangeCopies, Severity::kMild},
      {"failures together", &Nemesis::FailTogether, Severity::kMild},
      {"flush", &Nemesis::Flush, Severity::kMild},
      {"repair", &Nemesis::Repair, Severity::kMild},
      {"lost --accept", &Nemesis::AcceptLosses, Severity::kReckless},
      {"evict", &Nemesis::Evict, Severity::kMild},
      {"isolation", &Nemesis::Isolate, Severity::kMild},
      {"isolation with a notary", &Nemesis::IsolateWithNotary},
      {"partition", &Nemesis::Partition},
      {"one-way cut", &Nemesis::CutOneWay},
      {"slow processor", &Nemesis::SlowProcessor, Severity::kMild},
      {"thin, long or lossy link", &Nemesis::SlowLink, Severity::kMild},
      {"cut from clients", &Nemesis::CutFromClients},
      {"cut from peers", &Nemesis::CutFromPeers},
      {"blocked port", &Nemesis::BlockPort},
      {"pause that stops a client's clock", &Nemesis::FreezeClient, Severity::kMild},
      {"pause that stops a machine's clock", &Nemesis::FreezeMachine, Severity::kMild},
      {"connection reset", &Nemesis::ResetConnections, Severity::kMild},
      {"lost datagrams", &Nemesis::LoseDatagrams, Severity::kMild},
      {"bad network", &Nemesis::UpsetNetwork},
      {"failing, full or slow disk", &Nemesis::UpsetDisk, Severity::kMild},
      {"empty, old or truncated disk", &Nemesis::ReplaceDisk, Severity::kMild},
      {"bit rot", &Nemesis::RotDisk},
      {"bad log", &Nemesis::UpsetLog},
      {"bad archive", &Nemesis::UpsetArchive},
      {"one damaged object", &Nemesis::DamageOneObject},
      {"swapped archive", &Nemesis::SwapArchive},
      {"backup", &Nemesis::BackUp, Severity::kMild},
  };
  std::erase_if(all, [this](const Fault& fault) { return fault.least > severity_; });
  const double share = dice_.OneOf({0.15, 0.4, 1.0});
  for (const Fault& fault : all) {
    if (dice_.Chance(share)) faults_.push_back(fault);
  }
  faults_.push_back(dice_.Pick(all));
  if (dice_.Chance(0.2))
    faults_.push_back({"pause that stops a machine's clock", &Nemesis::FreezeMachine});
  // Only then can two nodes be cut off while two others take writes.
  const NodeOptions& node = setup.cluster.node;
  if (!mild() && node.founders >= 4 && dice_.Chance(0.3))
    faults_.insert(faults_.end(), 1 + faults_.size() / 2,
                   {"isolation with a notary", &Nemesis::IsolateWithNotary});
  if (node.copies == 3)
    faults_.insert(faults_.end(), 1 + faults_.size() / 2,
                   {"failures together", &Nemesis::FailTogether});
  if (setup.disaster == Disaster::kRestore) faults_.push_back({"backup", &Nemesis::BackUp});
  if (reckless()) {
    testbed.witness.data_may_seem_lost = true;
    faults_.insert(faults_.end(), {{"empty, old or truncated disk", &Nemesis::ReplaceDisk},
                                   {"bit rot", &Nemesis::RotDisk},
                                   {"death of a machine", &Nemesis::Die},
                                   {"archive damage", &Nemesis::DamageArchive},
                                   {"mended archive damage", &Nemesis::DamageAndRestoreArchive}});
  }
  tasks_.Spawn(Run());
  if (Dice own(~setup.seed); !mild() && own.Chance(0.2)) tasks_.Spawn(SickenObjects(own));
}

Task<> Nemesis::Run() {
  // Mostly the cluster is founded in peace.
  if (mild() || dice_.Chance(0.9)) co_await testbed_.OpenArrays();
  const DurationRange gap{0s, dice_.OneOf<Duration>({700ms, 2s, 4s})};
  for (;;) {
    if (mild()) {
      co_await testbed_.AwaitWhole();
      co_await Sleep(
          testbed_.witness.longest_waits->change);  // So that no operation waits for two faults.
    }
    if (dice_.Chance(0.75)) co_await Sleep(dice_.Between(gap));
    co_await AwaitBadMoment();
    const Fault fault = dice_.Pick(faults_);
    Task<> inflicting = Inflict(fault, ChooseVictim());
    if (mild()) {
      co_await inflicting;
    } else {
      tasks_.Spawn(std::move(inflicting));
    }
  }
}

// Writes and handoffs go from one log record or message to the next, so faults aim between those.
Task<> Nemesis::AwaitBadMoment() {
  if (dice_.Chance(0.6)) workload_.Burst();
  for (int appends = dice_.OneOf({0, 0, 1, 2, 4}); appends > 0; --appends) {
    co_await cluster_.log_grew.Wait(Now() + 1s);
  }
  const Duration hop = world_.network().conditions.latency.most;
  co_await Sleep(dice_.Between({0s, hop * dice_.OneOf({0, 3, 12})}));
}

Task<> Nemesis::Inflict(Fault fault, Machine& victim) {
  Trace("FAULT {} ({})", fault.name, victim.host);
  ++testbed_.witness.outcomes[fmt::format("fault: {}", fault.name)];
  watchers_.Focus(victim.host);
  co_await (this->*fault.inflict)(victim);
  Trace("fault over: {} ({})", fault.name, victim.host);
  // A node that is just back is the likeliest to answer from the past.
  if (dice_.Chance(0.5)) workload_.Burst();
}

Machine& Nemesis::ChooseVictim() {
  if (last_victim_ == nullptr || dice_.Chance(0.8)) last_victim_ = &dice_.Pick(cluster_.machines);
  return *last_victim_;
}

// On both sides of the failure timeout.
Duration Nemesis::FaultLength() {
  return dice_.Between({0s, dice_.OneOf<Duration>({20ms, 1s, 3s, 3s, longest_fault_})});
}

}  // namespace upwell::sim
