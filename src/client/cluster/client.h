// One runtime's way into a cluster: its connections, and how it learns who is alive and in charge.
//
// The operations are free functions over a `Client`, in metadata.h, write.h, read.h, stream.h,
// snapshots.h and admin.h. All may be cancelled, and give up after `timeout` without progress.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/scope.h"
#include "base/semaphore.h"
#include "base/units.h"
#include "client/cluster/cluster_view.h"
#include "client/cluster/sessions.h"
#include "rpc/caller.h"
#include "runtime/runtime.h"

namespace upwell {

struct ClientOptions {
  Duration timeout = 30s;
  std::string token;
  // Tells this process's readers from their copies in a forked child.
  std::uint64_t process = 0;
  // Large reads and writes are cut into messages of about this size.
  std::int64_t message_bytes = 2 * kMiB;
  std::string name;  // See `Origin::client`.
  Priority priority = Priority::kNormal;
  int max_streams = 1;  // See `CallerOptions`. One also says that there is only one core.

  // A call of this size is worth a connection to itself, and a trip to another thread.
  std::int64_t large_call_bytes() const { return message_bytes / 4; }
};

// Belongs to one runtime, and must outlive its operations.
class Client {
 public:
  Client(Runtime& runtime, std::shared_ptr<ClusterView> view, ClientOptions options = {});

  // Fetches a whole map from a seed. Fails within a few seconds if none answers, and with
  // kOtherCluster if the view is another cluster's. Operations work without it, but take `timeout`
  // to fail.
  Task<Status> Connect();

  Runtime& runtime() { return runtime_; }
  Caller& caller() { return caller_; }
  Sessions& sessions() { return sessions_; }
  ClusterView& view() { return *view_; }
  const ClientOptions& options() const { return options_; }
  // Bounds the cells that all of this client's writes have copied out for sending.
  Semaphore& staging_room() { return staging_room_; }

  // Whether the nodes last said that many clients write at once. A new client takes that for
  // granted.
  bool crowded() const { return crowded_; }
  void NoteCrowded(bool crowded) { crowded_ = crowded; }

  // Runs `task` until it ends, or this client does.
  void Spawn(Task<> task) { background_.Spawn(std::move(task)); }

  // Asks some nodes for their map, and gives the first answer's status. Callers share one round,
  // which takes a second at most.
  Task<Status> RefreshMap();
  // The same, without waiting for it.
  void StartRefresh();
  // Call with the version that came with an answer.
  void NoteMapVersion(std::uint64_t version);

  // Call with a log position that a node has just reported.
  void NotePosition(Version position);
  // The highest of those, after asking for one if none is recent.
  Task<Version> RecentPosition();

  // The nodes that the map shows as running, those under suspicion last. Each client has an order
  // of its own, so that clients spread over the nodes and each keeps to a few.
  std::vector<NodeId> Contacts() const;

  // Whether the node answers a trivial call within `patience`, and is still a member. Updates the
  // view's suspects.
  Task<bool> Probe(NodeId node, Duration patience);
  // The same, without waiting for it.
  Future<bool> StartProbe(NodeId node);
  // Gives each suspect a chance to clear itself, now and then, without waiting for it.
  void RecheckSuspects(const ClusterView::Routes& routes);

 private:
  Task<Status> AskForMap(std::string address, std::uint64_t known_version, MonotonicTime deadline,
                         bool* sent = nullptr);
  Task<Status> AskInTurn(std::vector<std::string> addresses, std::uint64_t known_version,
                         Duration stagger, MonotonicTime deadline);
  std::vector<NodeId> ContactsIn(const ClusterView::Routes& routes) const;
  std::vector<std::string> MapSources();
  Task<> RunRefresh(Future<Status> outcome);
  void Complain(const ClusterMap::Node& silent);
  Task<> RunProbe(NodeId node, Future<bool> outcome);

  Runtime& runtime_;
  const std::shared_ptr<ClusterView> view_;
  const ClientOptions options_;
  const std::uint64_t order_seed_;
  Caller caller_;
  Sessions sessions_{runtime_, caller_, *view_};
  Semaphore staging_room_;
  std::optional<Future<Status>> refresh_;  // The round that is under way.
  std::uint64_t rounds_ = 0;
  bool crowded_ = true;
  MonotonicTime next_refresh_ = MonotonicTime::min();
  std::map<NodeId, Future<bool>> probes_;  // Those that are under way.
  MonotonicTime next_recheck_ = MonotonicTime::min();
  Version position_{};
  MonotonicTime position_stale_at_ = MonotonicTime::min();
  Scope background_;
};

}  // namespace upwell
