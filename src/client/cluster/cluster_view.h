// What one process knows about a cluster.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/cluster/cluster_map.h"
#include "client/cluster/guarded.h"
#include "client/cluster/holders.h"
#include "client/cluster/known_array.h"
#include "client/cluster/recent_reads.h"
#include "client/cluster/retry_budget.h"
#include "rpc/inquiry.h"

namespace upwell {

// Shared by all of the process's clients of that cluster. Thread-safe. Does no I/O.
class ClusterView {
 public:
  // A constant.
  struct Routes {
    std::shared_ptr<const ClusterMap> map = std::make_shared<ClusterMap>();
    std::set<NodeId> suspects;  // Those that left their last probe unanswered.
  };

  // Any one of `seeds` that answers is enough to find the rest.
  explicit ClusterView(std::vector<std::string> seeds) : seeds_(std::move(seeds)) {}

  const std::vector<std::string>& seeds() const { return seeds_; }

  std::shared_ptr<const Routes> routes() const;
  std::shared_ptr<const ClusterMap> map() const { return routes()->map; }
  // Keeps the newer map, unless the cluster has been put back to a copy: then that differs from
  // this one, which held at `position`. Fails if it belongs to another cluster, or to an earlier
  // era.
  Status Offer(ClusterMap map, Version position);
  void SetSuspect(NodeId node, bool suspect);

  // The highest that any node has reported. A later request for the catalog never gets a lower one,
  // unless the cluster has gone back. `NoteCatalog` then fails, since the known shapes may be
  // wrong.
  Version catalog_position() const;
  void NotePosition(Version position);
  Status NoteCatalog(Version position, Version position_when_asked);
  bool went_back() const { return went_back_; }  // Whether that has ever failed.

  // This process's last commit in each era, until a flush has answered for it.
  void NoteCommit(Version version);
  std::vector<Version> unflushed_commits() const;
  void NoteAnsweredFor(Version commit);

  // The `DigestOfStarts` that some node has lately sent with cells. Zero before the first.
  std::atomic<std::uint64_t>& heard_starts() { return heard_starts_; }

  // Tells this process's restarts from others'. Zero before its first.
  std::atomic<std::uint64_t>& caller() { return caller_; }

  // The last that a node has given a card for. Null before that.
  std::shared_ptr<const Panel> panel() const {
    return state_.With([](const State& state) { return state.panel; });
  }
  // Gives the one to use, which may be the same panel as another task has found it.
  std::shared_ptr<const Panel> NotePanel(std::shared_ptr<const Panel> panel);

  // Null unless someone still holds it.
  std::shared_ptr<KnownArray> FindArray(ArrayId id) const;
  // Gives the process's one record of that array, brought up to `entry`.
  std::shared_ptr<KnownArray> NoteArray(const ArrayEntry& entry, Version as_of);

  // The snapshots that this process renews. Each `Hold` needs one `Unhold`, which gives
  // whether it was the last.
  void Hold(const std::string& snapshot);
  bool Unhold(const std::string& snapshot);
  std::vector<std::string> held_snapshots() const;

  // How many are under way.
  std::atomic<int>& large_reads() { return large_reads_; }
  Holders& holders() { return holders_; }
  RetryBudget& budget() { return budget_; }
  RecentReads& recent_reads() { return recent_reads_; }

 private:
  struct State {
    std::shared_ptr<const Routes> routes = std::make_shared<Routes>();
    std::map<ArrayId, std::weak_ptr<KnownArray>> arrays;
    std::shared_ptr<const Panel> panel;
    Version catalog_position{};
    std::map<std::uint32_t, Version> unflushed_commits;
    std::size_t sweep_arrays_at = 1;
    std::multiset<std::string> snapshots;
  };

  const std::vector<std::string> seeds_;
  Guarded<State> state_;
  std::atomic<int> large_reads_ = 0;
  std::atomic<std::uint64_t> heard_starts_ = 0;
  std::atomic<std::uint64_t> caller_ = 0;
  std::atomic<bool> went_back_ = false;
  Holders holders_;
  RetryBudget budget_;
  RecentReads recent_reads_;
};

}  // namespace upwell
