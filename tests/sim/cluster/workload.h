// Client processes that write, read, append, drop, snapshot, revert and stream at random.
#pragma once

#include <memory>
#include <vector>

#include "sim/cluster/fetcher.h"
#include "sim/cluster/setup.h"
#include "sim/cluster/testbed.h"

namespace upwell::sim {

// Clients work in bursts, all at once, so that they race with each other and with the faults, and
// time still passes for timeouts and checkpoints.
class Workload {
 public:
  // Chooses the clients and their habits, and starts them.
  Workload(Testbed& testbed, Severity severity);
  Workload(const Workload&) = delete;
  Workload& operator=(const Workload&) = delete;
  // Kills the clients.
  ~Workload();

  // Wakes the clients that are idle.
  void Burst() { burst_.NotifyAll(); }

  std::vector<Process*>& processes() { return processes_; }
  // Starts a new client on the host of one that has ended.
  void Restart(std::size_t index);

 private:
  struct Session {
    Client& client;
    std::vector<Handle> handles;  // One for each array.
    std::string free_name = {};   // Of a scratch array that it has removed.
  };
  using Action = Task<> (Workload::*)(Session&);

  Task<> RunClient();
  Task<> RunWorker(Client& client, std::shared_ptr<ProcessCommons> process);
  Task<> KeepBursting();

  Task<> Write(Session& session);
  Task<> Read(Session& session);
  Task<> Sweep(Session& session);
  Task<> Poll(Session& session);
  Task<> Revisit(Session& session);
  Task<> Hammer(Session& session);
  Task<> Append(Session& session);
  Task<> Follow(Session& session);
  Task<> Drop(Session& session);
  Task<> UseSnapshot(Session& session);
  Task<> UseLastingSnapshot(Session& session);
  Task<> UseScratchArray(Session& session);
  Task<> Undo(Session& session);
  Task<> ChangeLayouts(Session& session);
  Task<> ReadSeries(Session& session);
  Task<> OvertakeLoads(Session& session);
  Task<> SpoilSources(Session& session);

  static Task<> FlushBriefly(Client& client);
  ArrayModel& NewScratchArray(Session& session);
  Task<> Browse(Client& client, ArrayModel& array, TakenSnapshot snapshot);
  Task<> SweepThrough(Client& client, Handle handle);
  Box RandomBox(const ArrayModel& array);

  Testbed& testbed_;
  Witness& witness_;
  Dice& dice_;
  const Severity severity_;
  std::vector<Action> actions_;  // Each as often as it is likely.
  double small_box_chance_;
  bool keeps_history_;  // With one, little is ever freed.
  Box hot_region_;
  int names_made_ = 0;
  Signal burst_;
  std::vector<Process*> processes_;
  Scope tasks_;
};

}  // namespace upwell::sim
