// Faults of whole processes, and the operator's commands.
#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
#include "sim/cluster/nemesis.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

constexpr std::size_t kMaxMachines = 8;

Task<> PauseFor(Process& process, Duration length) {
  process.Pause();
  const absl::Cleanup resume = [&process] { process.Resume(); };
  co_await Sleep(length);
}

}  // namespace

Task<> Nemesis::Crash(Machine& victim) {
  const Duration downtime = FaultLength();
  if (dice_.Chance(0.5)) {
    cluster_.Kill(victim, downtime);
  } else if (dice_.Chance(0.5)) {
    cluster_.PowerOff(victim, downtime);
  } else {
    cluster_.Reboot(victim, downtime);
  }
  co_await Sleep(downtime);
}

Task<> Nemesis::CrashAll(Machine& /*victim*/) {
  const auto crash = dice_.Chance(0.5) ? &Cluster::PowerOff : &Cluster::Reboot;
  for (Machine& machine : cluster_.machines) (cluster_.*crash)(machine, FaultLength());
  co_return;
}

// The operator drains it, after adding a machine if too few are left.
Task<> Nemesis::Die(Machine& victim) {
  co_await testbed_.OpenArrays();
  const bool is_needed = Staying() <= FewestMachines();
  if (victim.index == 0 || !victim.running() || !testbed_.IsListed(victim) ||
      (damaged_ != nullptr && !reckless()) ||
      (is_needed && cluster_.machines.size() == kMaxMachines)) {
    co_return;
  }
  victim.dead = true;
  // It may have been the last member, and the manual says to start the others so.
  cluster_.node_options().trust_log_through = UINT64_MAX;
  ++deaths_;
  cluster_.PowerOff(victim, {});
  testbed_.WillDrain(victim);
  if (is_needed) cluster_.AddMachine();
  damaged_ = &victim;
  co_await Sleep(FaultLength());
  co_await testbed_.Drain(victim);
  co_await testbed_.AwaitWhole();
  if (--deaths_ == 0) cluster_.node_options().trust_log_through = 0;
  damaged_ = nullptr;
}

Task<> Nemesis::Pause(Machine& victim) { return PauseFor(*victim.process, FaultLength()); }

Task<> Nemesis::StopGracefully(Machine& victim) {
  victim.stop.Set(true);
  co_return;
}

Task<> Nemesis::StopAll(Machine& /*victim*/) {
  for (const Machine& machine : cluster_.machines) machine.stop.Set(true);
  co_return;
}

// Nodes that other faults restart meanwhile come back with the next release too.
Task<> Nemesis::Upgrade(Machine& /*victim*/) {
  cluster_.node_options().release = ThisRelease();
  for (std::size_t i = 0; i < cluster_.machines.size(); ++i) {
    cluster_.machines[i].stop.Set(true);
    if (mild()) {
      co_await testbed_.AwaitWhole();
    } else {
      co_await Sleep(FaultLength() / 2);
    }
  }
}

Task<> Nemesis::KillClient(Machine& /*victim*/) {
  const std::size_t index = dice_.Below(workload_.processes().size());
  Process& process = *workload_.processes()[index];
  Trace("{} dies", process.host());
  if (dice_.Chance(0.5)) {
    process.Kill();
  } else {
    process.PowerOff();
  }
  co_await Sleep(FaultLength() / 4);
  workload_.Restart(index);
}

Task<> Nemesis::PauseClient(Machine& /*victim*/) {
  Process& process = *dice_.Pick(workload_.processes());
  Trace("{} pauses", process.host());
  return PauseFor(process, FaultLength());
}

Task<> Nemesis::AddNode(Machine& /*victim*/) {
  // The log must not give a founder's number away, nor form on fewer machines than the founders'.
  for (int i = 0; i < cluster_.settings().node.founders; ++i) {
    for (Machine& founder = cluster_.machines[i];
         !founder.drained && !testbed_.IsListed(founder);) {
      co_await Sleep(100ms);
      std::ignore = co_await testbed_.client.RefreshMap();
    }
  }
  if (cluster_.machines.size() == kMaxMachines) co_return;
  cluster_.AddMachine();
  co_await Sleep(FaultLength());
  co_await testbed_.Rebalance();
}

Task<> Nemesis::Drain(Machine& victim) {
  // Clients know only the founders' addresses, so one of those stays.
  if (victim.index == 0 || Staying() <= FewestMachines()) co_return;
  co_await testbed_.Drain(victim);
}

// As if the nodes had doubled or halved, which a run has neither the time nor the machines for.
Task<> Nemesis::ChangeShards(Machine& /*victim*/) {
  constexpr std::size_t kMostShards = 16;
  Client& client = testbed_.client;
  const auto propose = [&client](pb::Record record) -> Task<> {
    std::ignore = co_await client.RefreshMap();
    const auto map = client.view().map();
    if (map->committer() == nullptr || map->WriteSet(ShardId{}).empty()) co_return;
    pb::ProposeRequest request;
    *request.add_records() = std::move(record);
    std::ignore = co_await client.caller().Call<ProposeMethod>(map->committer()->address(), request,
                                                               Now() + 1s);
    std::ignore = co_await client.RefreshMap();
  };
  std::size_t shards = client.view().map()->shard_count();
  pb::Record record;
  if (2 * shards <= kMostShards && dice_.Chance(0.5)) {
    record.set_add_shards(shards *= 2);
    co_await propose(record);
    co_await Sleep(mild() ? 1s : FaultLength() / 4);
  }
  record.set_use_shards(shards >> dice_.Below(2));
  workload_.Burst();
  co_await propose(record);
}

Task<> Nemesis::Rebalance(Machine& /*victim*/) { return testbed_.Rebalance(); }

Task<> Nemesis::Flush(Machine& /*victim*/) { return testbed_.Flush(); }

Task<> Nemesis::BackUp(Machine& /*victim*/) {
  if (std::exchange(backing_up_, true)) co_return;
  (void)co_await testbed_.BackUp();
  backing_up_ = false;
}

Task<> Nemesis::Repair(Machine& /*victim*/) {
  (void)co_await FindLosses(testbed_.client, LossAction::kRepair);
}

Task<> Nemesis::AcceptLosses(Machine& /*victim*/) {
  (void)co_await FindLosses(testbed_.client, LossAction::kAccept);
}

Task<> Nemesis::Evict(Machine& /*victim*/) {
  (void)co_await upwell::Evict(testbed_.client, dice_.Chance(0.5));
}

}  // namespace upwell::sim
