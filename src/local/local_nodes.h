// Runs the nodes of a local cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "local/plan.h"
#include "os/process.h"
#include "report/progress.h"
#include "upwell/info.h"

namespace upwell {

class LocalNodes {
 public:
  // `plan` must outlive this. For `tied`, see `Daemon::Start`.
  LocalNodes(const std::filesystem::path& dir, LocalPlan& plan, bool tied);

  // Starts those that are not running, and waits until every shard has all of its copies. Notes
  // in the plan those that turn out to be drained.
  Status Revive(const std::filesystem::path& config, const Progress& progress);
  Status Stop() const { return Kill(daemons_); }

  bool AnyRunning() const;
  std::vector<std::filesystem::path> Dirs() const;
  Status SetCopies(int copies) const;

 private:
  Status Start(const LocalPlan::Node& node, const std::filesystem::path& config);
  // What is still to come before the cluster is whole, or "".
  Result<std::string> Awaited(const ClusterStatus& status);

  std::filesystem::path dir_;
  LocalPlan& plan_;
  bool tied_;
  std::vector<Daemon> daemons_;  // By id, from 1.
};

}  // namespace upwell
