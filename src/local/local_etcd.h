// Runs the three etcd members of a local cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "etcd/ensemble.h"
#include "local/plan.h"
#include "os/process.h"

namespace upwell {

class LocalEtcd {
 public:
  // For `tied`, see `Daemon::Start`.
  LocalEtcd(const std::filesystem::path& dir, const LocalPlan& plan, bool tied);

  // Starts a new, empty etcd.
  Status Found();
  // Brings back the members that are not running. One whose disk may be old is replaced.
  Status Revive();
  // Whether two members still have data, so that `Revive` may work.
  bool HasQuorumOfDisks() const;
  // Sets the members' data aside, starts a new etcd and calls `seed`. Leaves etcd stopped, and
  // after a failure puts the old data back.
  Status Refound(const std::function<Status()>& seed);
  Status Stop() const { return Kill(daemons_); }

 private:
  std::filesystem::path DataDir(int member) const;

  Status Start(int member, bool founding);
  Status AllRunning(const std::vector<int>& members) const;
  Status Replace(int member, const std::vector<int>& others);
  Status TryToRevive();

  std::filesystem::path dir_;
  bool tied_;
  EtcdEnsemble ensemble_;
  std::vector<Daemon> daemons_;
};

}  // namespace upwell
