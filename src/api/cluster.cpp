// The public `Cluster`.
#include "api/handles.h"
#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
#include "client/cluster/metadata.h"
#include "client/write/tickets.h"
#include "client/write/write.h"

namespace upwell {
namespace {

constexpr Duration kAdminPollPeriod = 20ms;
// In a larger cluster, a job meets too few of the nodes.
constexpr std::size_t kMaxGreetedNodes = 96;
constexpr Duration kGreetingLimit = 30ms;

std::optional<SnapshotInfo> InfoOrNone(const Snapshot* snapshot) {
  return snapshot != nullptr ? std::optional(snapshot->info()) : std::nullopt;
}

// Spares a job's first reads their handshakes. It waits only briefly.
Task<Status> GreetNodes(Client& client) {
  const auto map = client.view().map();
  if (map->up_nodes().size() > kMaxGreetedNodes) co_return Status();
  Scope greeting;
  for (const NodeId node : map->up_nodes()) {
    greeting.Spawn(client.caller().Connect(map->Find(node)->address(), Channel::kRead,
                                           Now() + kGreetingLimit));
  }
  co_await greeting.Join();
  co_return Status();
}

Result<Array> Open(const std::shared_ptr<Cluster::State>& cluster,
                   const std::variant<std::string, ArrayId>& array, const Snapshot* snapshot) {
  UPWELL_LET(reader, cluster->Run(OpenArray, array, InfoOrNone(snapshot)));
  const auto held = snapshot != nullptr ? std::optional(*snapshot) : std::nullopt;
  auto state = std::make_shared<Array::State>(cluster, std::move(reader), held);
  if (cluster->read_ahead_bytes > 0 && cluster->pool->TakeGreeting())
    std::ignore = cluster->RunOnIoThread(state->fetcher, GreetNodes);
  return Array(std::move(state));
}

Task<Result<AdminProgress>> AdministerAfter(Client& client, Duration pause,
                                            pb::AdminRequest& request) {
  co_await Sleep(pause);
  co_return co_await Administer(client, request);
}

// Comes back to the caller's thread between requests, so that `progress` runs there.
Status AdministerToEnd(const Cluster::State& cluster, pb::AdminRequest request,
                       const Cluster::Progress& progress) {
  for (Duration pause{};; pause = kAdminPollPeriod) {
    UPWELL_LET(state, cluster.Run(AdministerAfter, pause, request));
    if (progress) progress(state.shards_left);
    if (state.done) return {};
    if (cluster.interrupted && cluster.interrupted()) {
      return {Code::kCancelled, "interrupted; the cluster carries on with the work"};
    }
  }
}

Task<Status> CommitForStatus(Client& client, const Transaction& transaction, bool* in_doubt) {
  co_return (co_await Commit(client, transaction, in_doubt)).status();
}

}  // namespace

Result<Cluster> Cluster::Connect(const std::string& addresses, ConnectOptions options) {
  const auto state = std::make_shared<State>();
  if (options.read_ahead_bytes < 0)
    return Status(Code::kInvalidArgument, "the memory for read-ahead cannot be negative");
  state->interrupted = options.interrupted;
  state->read_ahead_bytes = options.read_ahead_bytes;
  Status reached;
  // A second try gets a new pool, if the one that this process had leads to a cluster that is gone.
  for (int tries = 0; tries < 2; ++tries) {
    UPWELL_LET(pool, LanePool::Open(addresses, options, state->pool.get()));
    state->pool = std::move(pool);
    reached = state->Run([](Client& client) { return client.Connect(); });
    if (reached.ok()) return Cluster(state);
    if (reached.code() != Code::kOtherCluster) return reached;
  }
  return Status(Code::kUnavailable, reached.message());
}

Result<Array> Cluster::CreateArray(ArraySpec spec) const {
  const std::string name = spec.name;
  UPWELL_TRY(Commit({.edits = {edit::CreateArray{std::move(spec)}}}));
  auto array = OpenArray(name);
  if (array.code() != Code::kUnavailable && array.code() != Code::kCancelled) return array;
  // Those two codes would promise that nothing had changed.
  return Error(Code::kOutcomeUnknown, "array '{}' was created, but could not be opened: {}", name,
               array.status().message());
}

Result<Array> Cluster::OpenArray(const std::string& name, const Snapshot* snapshot) const {
  return Open(state_, name, snapshot);
}

Result<Array> Cluster::OpenArray(std::uint64_t id, const Snapshot* snapshot) const {
  return Open(state_, ArrayId{id}, snapshot);
}

Result<Listing> Cluster::List(const std::string& name, const Snapshot* snapshot,
                              std::optional<int> levels) const {
  return state_->Run(upwell::List, name, InfoOrNone(snapshot), levels);
}

Result<std::string> Cluster::Prepare(const Transaction& transaction) const {
  return state_->Run(upwell::Prepare, transaction);
}

Result<std::chrono::milliseconds> Cluster::HoldParts(std::chrono::milliseconds age) const {
  UPWELL_LET(again, state_->RunLong(upwell::HoldParts, WaitLimit(age)));
  return std::chrono::floor<std::chrono::milliseconds>(again);
}

Status Cluster::Commit(const Transaction& transaction) const {
  return state_->RunChange(CommitForStatus, transaction);
}

void Cluster::CommitAsync(Transaction transaction, std::function<void(Status)> done) const {
  state_->RunAsync(
      state_->pool->NextIoNumber(),
      [owned = std::move(transaction)](Client& client) {
        return CommitForStatus(client, owned, nullptr);
      },
      std::move(done));
}

Status Cluster::Flush(const Progress& progress) const {
  pb::AdminRequest request;
  request.set_flush(true);
  return AdministerToEnd(*state_, request, progress);
}

Status Cluster::Drain(std::uint32_t node, const Progress& progress) const {
  pb::AdminRequest request;
  request.set_drain(node);
  return AdministerToEnd(*state_, request, progress);
}

Status Cluster::Rebalance(const Progress& progress) const {
  pb::AdminRequest request;
  request.set_rebalance(true);
  return AdministerToEnd(*state_, request, progress);
}

Status Cluster::Evict(bool disk) const { return state_->Run(upwell::Evict, disk); }

Result<std::vector<Loss>> Cluster::FindLosses(LossAction action) const {
  return state_->Run(upwell::FindLosses, action);
}

Result<ClusterStatus> Cluster::GetStatus() const { return state_->Run(upwell::GetStatus); }

}  // namespace upwell
