#include "local/local_nodes.h"

#include <algorithm>
#include <set>
#include <thread>

#include "base/status.h"
#include "config/quantity.h"
#include "report/health.h"
#include "upwell/upwell.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Without any change in what is awaited.
constexpr Duration kPatience = 120s;

void WarnIfInMemory(const ClusterStatus& status, const Progress& progress) {
  if (CounterOf(Totals(status), "dir_in_memory_now") == 0) return;
  progress.Clear();
  fmt::print(stderr, "{}\n", Judge(status).sentences.front());
}

}  // namespace

LocalNodes::LocalNodes(const fs::path& dir, LocalPlan& plan, bool tied)
    : dir_(dir), plan_(plan), tied_(tied) {
  for (const auto& node : plan.nodes) daemons_.emplace_back(dir, fmt::format("node-{}", node.id));
}

bool LocalNodes::AnyRunning() const {
  return std::ranges::any_of(daemons_, [](const Daemon& node) { return node.pid().has_value(); });
}

std::vector<fs::path> LocalNodes::Dirs() const {
  std::vector<fs::path> dirs;
  for (const Daemon& node : daemons_) dirs.push_back(dir_ / node.name());
  return dirs;
}

Status LocalNodes::Start(const LocalPlan::Node& node, const fs::path& config) {
  Daemon& daemon = daemons_[node.id - 1];
  std::vector<std::string> command = {fs::read_symlink("/proc/self/exe"), "node", "--config",
                                      config};
  command.insert(command.end(), {"--id", std::to_string(node.id), "--dir", dir_ / daemon.name()});
  command.insert(command.end(), {"--listen", LoopbackAddress(node.port)});
  command.insert(command.end(), {"--http", LoopbackAddress(node.http_port)});
  if (plan_.racks > 0) {
    command.push_back(fmt::format("--rack=rack-{}", (node.id - 1) % plan_.racks + 1));
  }
  return daemon.Start(command, tied_);
}

Status LocalNodes::Revive(const fs::path& config, const Progress& progress) {
  const ConnectOptions options = {.timeout = 1s, .credentials = dir_ / "credentials/admin"};
  std::optional<Cluster> cluster;
  std::set<int> retried;
  std::string awaited;
  auto changed_at = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() < changed_at + kPatience) {
    // Each round looks again, because a node that was killed a moment ago may have seemed alive.
    for (const LocalPlan::Node& node : plan_.nodes) {
      if (node.drained) continue;
      Daemon& daemon = daemons_[node.id - 1];
      // A dying process gives up its lock a moment before its ports, so a start gets two tries.
      if (daemon.ExitStatus().value_or(0) != 0) {
        UPWELL_TRY(retried.insert(node.id).second ? Start(node, config) : daemon.Ended());
      }
      if (!daemon.started() && !daemon.pid()) UPWELL_TRY(Start(node, config));
    }
    std::this_thread::sleep_for(30ms + 1ms * daemons_.size());
    if (!cluster) {
      auto connected = Cluster::Connect(plan_.AddressList(), options);
      if (connected.ok()) cluster = *std::move(connected);
    }
    Result<std::string> now = std::string("a node to answer");
    if (cluster) {
      if (const auto status = cluster->GetStatus(); status.ok()) {
        now = Awaited(*status);
        if (now.ok() && now->empty()) WarnIfInMemory(*status, progress);
      }
    }
    if (!now.ok() || now->empty()) return now.status();
    if (*now != awaited) changed_at = std::chrono::steady_clock::now();
    awaited = *now;
    progress.Show("waiting for " + awaited);
  }
  return Error(Code::kTimedOut, "gave up waiting for {}; see the logs in {}", awaited,
               (dir_ / "logs").string());
}

Status LocalNodes::SetCopies(int copies) const {
  UPWELL_LET(cluster,
             Cluster::Connect(plan_.AddressList(), {.credentials = dir_ / "credentials/admin"}));
  UPWELL_LET(status, cluster.GetStatus());
  return status.copies == copies ? Status() : cluster.SetCopies(copies);
}

Result<std::string> LocalNodes::Awaited(const ClusterStatus& status) {
  std::vector<std::string> late;
  for (LocalPlan::Node& node : plan_.nodes) {
    const Daemon& daemon = daemons_[node.id - 1];
    const auto seen = std::ranges::find(status.nodes, node.id, &NodeStatus::id);
    const bool known = seen != status.nodes.end();
    // A drain that was interrupted leaves its node running, until someone asks for it again.
    // One that has only just registered is up, but its shards have yet to start moving.
    const bool seated = known && (seen->shards_held > 0 || status.shards < std::ssize(plan_.nodes));
    const bool runs = known && ((seen->state == "up" && seated) || seen->state == "draining");
    if (known && seen->state == "drained") {
      node.drained = true;
      UPWELL_TRY(Kill({daemon}));
    } else if (!node.drained && !(runs && seen->pid == daemon.pid())) {
      late.push_back(daemon.name());
    }
  }
  if (!late.empty()) return late.size() == 1 ? late.front() : Count(late.size(), "node");
  const int unsettled =
      std::max({status.shards_moving, status.shards_with_one_copy + status.shards_with_no_copy,
                status.before_05 ? 0 : status.shards_in_one_rack,
                std::ssize(plan_.Addresses()) < status.copies ? 0 : status.shards_short_of_copies});
  if (status.shards == 0) return std::string("the shards to be placed");
  return unsettled > 0 ? Count(unsettled, "shard") + " to settle" : "";
}

}  // namespace upwell
