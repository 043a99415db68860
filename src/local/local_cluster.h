// A whole cluster on this machine, kept in one directory.
#pragma once

#include <filesystem>
#include <functional>

#include "config/arguments.h"
#include "host/posix.h"
#include "local/local_nodes.h"
#include "local/plan.h"
#include "report/progress.h"

namespace upwell {

// The options of `LocalCluster::Up`: the count of nodes and racks, and the settings.
std::vector<Option> UpOptions();
Result<std::int64_t> NodeCount(const Arguments& arguments);

// Calls on one directory take turns, also across processes.
class LocalCluster {
 public:
  // For `tied`, see `Daemon::Start`.
  explicit LocalCluster(const std::filesystem::path& dir, bool tied = false);

  // Makes the cluster, or starts what is missing from it, and gives its addresses once every shard
  // has all of its copies. Settings among the `arguments` are saved, for nodes that start later.
  // With `seed`, it must be new, and that is called to fill etcd before any node starts. An
  // interruption calls for the same again, until `seeded` is called.
  Result<std::string> Up(const Arguments& arguments, const std::function<Status()>& seed = {},
                         const std::function<Status()>& seeded = {});
  // Like `Up`, with one more node.
  Result<std::string> AddNode();
  // Kills every process. Nothing acknowledged is lost, so there is nothing to hand over.
  Status Down();

  // See `LocalEtcd::Refound`. Refuses while nodes run, and without `discard`, while the old etcd
  // might yet start.
  Status RefoundEtcd(bool discard, const std::function<Status()>& seed);

  std::filesystem::path ConfigPath() const { return dir_ / "upwell.toml"; }
  Result<std::vector<std::filesystem::path>> NodeDirs();

 private:
  Result<Fd> LockAndLoad();
  Status Create(const Arguments& arguments, bool restoring);
  Status ClaimArchive() const;
  Status NoteRestoring() const;
  Status CheckRestored() const;
  Status NoteRestored();
  Status CheckLayout(const Arguments& arguments) const;
  Status SaveSettings(const Arguments& changes);
  Status PlanNodes(int count);
  Result<std::string> StartMissing();
  LocalNodes Nodes() { return {dir_, plan_, tied_}; }
  Status KillAll();

  std::filesystem::path dir_;
  bool tied_;
  LocalPlan plan_;
  std::vector<Fd> held_ports_;
  Progress progress_;
};

}  // namespace upwell
