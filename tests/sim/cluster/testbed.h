// A simulated cluster with its witness and its operator, and the checks that end every run.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/cluster/trace.h"
#include "sim/cluster/witness.h"

namespace upwell::sim {

// Its tasks run on the world's own process, which no fault touches.
class Testbed {
 public:
  Testbed(World& simulated, ClusterSettings settings);
  Testbed(const Testbed&) = delete;
  Testbed& operator=(const Testbed&) = delete;

  // Whether the operator's map has a node on it.
  bool IsListed(const Machine& machine);
  // One try, into the same place each time.
  Task<Status> BackUp();
  // Until it is done or fails.
  Task<Status> SetCopies(int copies);
  // Adds it to `draining`.
  void WillDrain(Machine& machine);

  // Each asks again until it is done, so give it a deadline.
  Task<> Flush();
  Task<> Rebalance();
  Task<> Drain(Machine& machine);
  // Until every node that is not drained is up and untroubled, and every shard has its copies.
  Task<> AwaitWhole();
  Task<> OpenArrays();

  // Reports it if the work does not end in time.
  Task<bool> Demand(const char* what, Task<> work);

  // Call when the faults are over. Starts the nodes and finishes the drains. Like all that give a
  // bool here, it gives whether the run can go on.
  Task<bool> DemandWhole();

  // Call when the faults are over. The cluster must become whole, finish a flush, take a write and
  // give back every cell. Then it must do so again with all disks wiped, or with its caches
  // emptied, and in that case free the archive once all is removed.
  Task<> Settle();
  // For a cluster that lost more than it promises to survive. Repairs it, gives up the writes that
  // are gone, and drains the dead. All but what is then listed as lost must be readable, and that
  // is written again.
  Task<bool> MendLosses();
  // A machine that has both rebooted and lost its disk cannot tell that its notary has ended. Until
  // it is cancelled, this gives the operator's word for those, whenever `status` asks for it.
  Task<> VouchForWipedNotaries();

  // Stops every node, erases the log and recovers it. The arrays must be as they all were at one
  // moment, no earlier than the last flush.
  Task<bool> RecoverFromLossOfLog();
  // The same from the backup, which replaces the archive. A second restore must equal the first.
  Task<bool> RestoreBackup();

  // In testbed_standby.cpp. These two ask again until they are done.
  Task<> NameStandby();
  Task<> AwaitStandby();  // Flushes first.
  // Until it is cancelled, it upsets the standby, and notes what that is known to have.
  Task<> UpsetStandby();
  // Another site takes over while this one runs on for a while, and then has its machines. The
  // arrays must be as they all were at one moment. The old archive becomes the standby.
  Task<bool> TakeOver();

  World& world;
  Tracing tracing;
  SimSources sources;
  Witness witness;
  Cluster cluster;
  Client client;
  std::vector<TakenSnapshot> lasting_snapshots;  // Nobody has tried to release these.
  std::vector<Machine*> draining;                // Those that are, or are to be, drained.
  bool lost_marker = false;                      // These two are for good, and in the archive.
  bool lost_other_object = false;
  Counters node_counters;  // Summed over the nodes, once they were whole.

 private:
  void CheckCap(const Machine& machine);
  void CountCappedSlices(const std::string& batch);
  Task<> Administer(pb::AdminRequest request);
  bool IsWhole(const ClusterStatus& status);
  Task<bool> Recover(OperationId point);
  Task<bool> ReadRecovered(OperationId point);
  Task<> RemoveEverything();
  Task<Status> ReadSteps(Handle handle);
  Task<Status> ReadEverything();
  Task<bool> DemandEverything(const char* when);
  // The lasting snapshots, and the present.
  std::vector<std::optional<TakenSnapshot>> Views() const;

  // In testbed_remedies.cpp.
  Task<> ActOnLosses(LossAction action);
  Task<> CreateMarkersThatStatusNames();
  Task<> VouchForLogIfNoNodeStarts();
  Task<> GiveUpAndFlush();
  Task<bool> DemandAllButLosses(Handle handle);
  Task<bool> RewriteLosses();

  std::map<std::uint32_t, std::uint64_t> archived_through_;  // By shard.
  std::int64_t capped_slices_ = 0;
  std::int64_t flushed_through_ = 0;  // On the history's clock.
  SimArchive backup_{world};
  std::int64_t backed_up_through_ = 0;
  SimArchive standby_{world};
  std::int64_t standby_through_ = 0;
  std::optional<OperationId> restored_point_;  // The moment just after the last restore.
  // What a recovery cannot restore is kept for the operator, on the disks and in the archive.
  bool lost_log_ = false;
  std::vector<Loss> losses_;  // As last listed.
  std::string last_news_;     // Why the operator is still waiting.
};

}  // namespace upwell::sim
