#include "client/catalog/admin.h"

#include <map>

#include "client/catalog/margin.h"
#include "client/cluster/calls.h"
#include "wire/methods.h"

namespace upwell {
namespace {

constexpr std::size_t kNodesAtOnce = 64;
constexpr int kMostEvictionRounds = 3;
constexpr Duration kStatusLimit = 2s;

// One round may reach only a node that is behind, so the committer is asked as well.
Task<Result<std::shared_ptr<const ClusterMap>>> PresentMap(Client& client) {
  const Status reached = co_await client.Connect();
  if (reached.code() == Code::kOtherCluster)
    co_return Status(Code::kUnavailable, reached.message());
  UPWELL_CO_TRY(reached);
  const auto map = client.view().map();
  if (map->committer() != nullptr) co_await client.Probe(NodeId{map->committer()->id()}, kSilence);
  co_return client.view().map();
}

std::string StateName(pb::ClusterMap::NodeState state) {
  switch (state) {
    case pb::ClusterMap::NODE_UP:
      return "up";
    case pb::ClusterMap::NODE_DRAINING:
      return "draining";
    case pb::ClusterMap::NODE_DRAINED:
      return "drained";
    default:
      return "down";
  }
}

Task<Status> AskStatus(Client& client, const ClusterMap::Node& node, NodeStatus& status,
                       Margin& margin) {
  if (!node.quarantine().empty() && node.state() == pb::ClusterMap::NODE_DOWN) {
    status.state = "quarantined";
    status.problems.push_back(node.quarantine() +
                              ". Other nodes have taken over its shards, and it will be tried "
                              "again by itself. Check its processors and its network.");
  }
  if (!IsRunning(node)) co_return Status();
  const auto reply =
      co_await client.caller().Call<StatusMethod>(node.address(), {}, Now() + kStatusLimit);
  if (!reply.ok()) {
    status.state = "unreachable";
    status.problems.push_back(reply.status().message());
    co_return Status();
  }
  const pb::StatusResponse& response = reply->message;
  margin.Hear(node, response);
  if (response.is_no_member()) status.state = "down";
  status.counters.insert(response.counters().begin(), response.counters().end());
  const auto awaits_pulse = status.counters.find("awaits_pulse_now");
  if (status.state == "up" && awaits_pulse != status.counters.end() && awaits_pulse->second > 0)
    status.state = "joining";
  status.problems.assign(response.problems().begin(), response.problems().end());
  status.sweeps.assign(response.sweeps().begin(), response.sweeps().end());
  status.advice.assign(response.advice().begin(), response.advice().end());
  for (const pb::ClientLoad& load : response.loads()) {
    ClientLoad& out = status.loads.emplace_back(ClientLoad{
        .user = load.user(),
        .client = load.client(),
        .priority =
            static_cast<Priority>(std::min<std::uint32_t>(load.priority(), Raw(Priority::kHigh))),
        .running = load.running()});
    for (int i = 0; i < std::min<int>(load.rates_size(), ClientLoad::kRates.size()); ++i) {
      out.*ClientLoad::kRates.at(i) = load.rates(i);
    }
  }
  co_return Status();
}

// One kind of thing that nodes may share, such as a machine or a rack.
class Sharing {
 public:
  using Name = const std::string& (ClusterMap::Node::*)() const;

  Sharing(const ClusterMap& map, Name name, bool unnamed_is_apart) : name_(name) {
    for (const ClusterMap::Node& node : map.nodes()) {
      const bool stays = node.state() != pb::ClusterMap::NODE_DRAINING &&
                         node.state() != pb::ClusterMap::NODE_DRAINED;
      if (stays && (unnamed_is_apart || !(node.*name)().empty())) names_.insert((node.*name)());
    }
  }

  bool has_several() const { return names_.size() > 1; }

  // Whether one of them holds all of several copies, although the cluster has another.
  bool HoldsAll(const std::vector<const ClusterMap::Node*>& copies) const {
    if (!has_several() || copies.size() < 2) return false;
    const std::string& first = (copies.front()->*name_)();
    return !first.empty() && std::ranges::count(copies, first, name_) == std::ssize(copies);
  }

 private:
  Name name_;
  std::set<std::string> names_;
};

// A copy on a node that does not answer is not counted, even before the cluster has noticed.
void CountShards(const ClusterMap& map, ClusterStatus& cluster) {
  std::map<NodeId, NodeStatus*> nodes;
  for (NodeStatus& node : cluster.nodes) nodes[NodeId{node.id}] = &node;
  const Sharing machine(map, &ClusterMap::Node::machine, /*unnamed_is_apart=*/false);
  const Sharing kernel(map, &ClusterMap::Node::boot_id, /*unnamed_is_apart=*/false);
  const Sharing rack(map, &ClusterMap::Node::rack, /*unnamed_is_apart=*/true);
  cluster.upgrading = map.level() < kNewestLevel;
  cluster.before_05 = map.level() < Level::kRelease05;
  cluster.copies = static_cast<int>(map.copies());
  cluster.shards = static_cast<int>(map.shard_count());
  for (std::uint32_t shard = 0; shard < map.shard_count(); ++shard) {
    std::size_t serving = 0;
    std::vector<const ClusterMap::Node*> copies;
    bool moving = false;
    for (const ClusterMap::Member& member : map.WriteSet(ShardId{shard})) {
      NodeStatus& node = *nodes.at(member.node);
      if (member.role != pb::ROLE_SERVING) {
        moving = true;
        if (member.role == pb::ROLE_JOINING && node.state == "up") node.state = "joining";
        continue;
      }
      ++node.shards_held;
      if (serving++ == 0) ++node.shards_owned;
      if (node.state != "unreachable" && node.state != "down")
        copies.push_back(map.Find(member.node));
    }
    cluster.shards_with_no_copy += copies.empty() ? 1 : 0;
    cluster.shards_with_one_copy += copies.size() == 1 ? 1 : 0;
    cluster.shards_short_of_copies += copies.size() < map.copies() ? 1 : 0;
    if (machine.HoldsAll(copies) || (machine.has_several() && kernel.HoldsAll(copies))) {
      ++cluster.shards_on_one_machine;
    } else if (rack.HoldsAll(copies)) {
      ++cluster.shards_in_one_rack;
    }
    cluster.shards_moving += moving || serving > map.copies() ? 1 : 0;
  }
}

Task<Status> EvictNode(Client& client, NodeId id, pb::EvictRequest request) {
  request.mutable_after();
  Retry retry(client);
  for (int tries = 0; !retry.expired(); ++tries) {
    const auto map = client.view().map();
    const ClusterMap::Node* node = map->Find(id);
    if (node == nullptr || !IsRunning(*node)) co_return Status();
    const auto reply =
        co_await Unless(client.caller().Call<EvictMethod>(node->address(), request, kNever), retry,
                        kSilence, [&] { return IsLost(client, *node, tries); });
    if (reply && reply->ok() && (*reply)->message.has_after()) {
      *request.mutable_after() = (*reply)->message.after();
      retry.NoteProgress();
      continue;
    }
    if (reply && !MayPass(reply->code())) co_return reply->status();
    retry.NoteObstacle(reply ? reply->status() : Silence(*node));
    co_await retry.Pause();
    UPWELL_CO_TRY(co_await RefreshWithin(client, retry));
  }
  co_return retry.GiveUp("evict");
}

}  // namespace

Task<Result<AdminProgress>> Administer(Client& client, pb::AdminRequest& request,
                                       AdminProgress last) {
  // A committer of 0.4.0 would take it for a flush.
  if (request.has_copies() && request.ticket() == 0) {
    UPWELL_CO_LET(map, co_await PresentMap(client));
    if (map->level() < Level::kRelease05)
      co_return Error(Code::kInvalidArgument,
                      "upgrade every node before you change the number of copies");
  }
  if (request.has_flush() && request.ticket() == 0) {
    for (const Version commit : client.view().unflushed_commits())
      request.add_last_commits(Raw(commit));
  }
  auto answer = co_await AskCommitter<AdminMethod>(client, request, "reach the committer");
  if (answer.ok() ? answer->done() : answer.code() == Code::kDataLoss) {
    for (const std::uint64_t commit : request.last_commits())
      client.view().NoteAnsweredFor(Version{commit});
  }
  UPWELL_CO_LET(response, std::move(answer));
  if (request.ticket() == 0) request.set_ticket(response.ticket());
  const bool moved = last.moved_at == kNever || response.archived() != last.archived;
  if (!moved && !response.obstacle().empty() && Now() - last.moved_at >= client.options().timeout) {
    co_return Error(Code::kUnavailable,
                    "write-back makes no progress, so the writes stay on the nodes' disks; {}",
                    response.obstacle());
  }
  co_return AdminProgress{response.done(), response.shards_left(), response.archived(),
                          moved ? Now() : last.moved_at};
}

Task<Status> Evict(Client& client, bool disk) {
  UPWELL_CO_TRY(co_await PresentMap(client));
  pb::EvictRequest request;
  request.set_disk(disk);
  // A node that has been emptied may copy from one that has not, so it takes two rounds. One that
  // leaves and returns meanwhile is passed over, which takes a third.
  for (int round = 1;; ++round) {
    const std::uint64_t map_version = client.view().map()->version();
    const std::vector<NodeId> nodes = client.Contacts();
    UPWELL_CO_TRY(co_await ForEach(nodes.size(), kNodesAtOnce, [&](std::size_t i) {
      return EvictNode(client, nodes[i], request);
    }));
    const bool is_settled = round > 1 && client.view().map()->version() == map_version;
    if (is_settled || round == kMostEvictionRounds) co_return Status();
  }
}

Task<Result<ClusterStatus>> GetStatus(Client& client) {
  UPWELL_CO_LET(present, co_await PresentMap(client));
  const ClusterMap& map = *present;
  ClusterStatus cluster;
  for (const ClusterMap::Node& node : map.nodes()) {
    cluster.nodes.push_back({.id = node.id(),
                             .pid = node.pid(),
                             .address = node.address(),
                             .dir = node.dir(),
                             .rack = node.rack(),
                             .state = StateName(node.state()),
                             .committer = &node == map.committer(),
                             .machine = node.machine()});
  }
  Margin margin(map);
  UPWELL_CO_TRY(co_await ForEach(cluster.nodes.size(), kNodesAtOnce, [&](std::size_t i) {
    return AskStatus(client, map.nodes()[static_cast<int>(i)], cluster.nodes[i], margin);
  }));
  CountShards(map, cluster);
  margin.Report(cluster);
  co_return cluster;
}

}  // namespace upwell
