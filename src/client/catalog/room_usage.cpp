#include "client/catalog/room_usage.h"

#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "grid/reference.h"
#include "wire/usage_methods.h"

namespace upwell {
namespace {

void AddRoom(const pb::UsageResponse::Room& room, RoomUsage& sum) {
  sum.name = room.name();
  sum.live_bytes += room.live_bytes();
  sum.history_bytes += room.history_bytes();
  sum.unarchived_bytes += room.unarchived_bytes();
  sum.charged_bytes += room.charged_bytes();
  for (const auto& holder : room.snapshots()) {
    sum.snapshots[holder.user()] += holder.bytes();
    sum.snapshot_bytes += holder.bytes();
  }
  sum.stored_bytes = sum.live_bytes + sum.history_bytes + sum.snapshot_bytes + sum.unarchived_bytes;
  if (room.has_quota_bytes()) sum.quota_bytes = room.quota_bytes();
}

Task<Result<pb::UsageResponse>> AskForUsage(Client& client, const ClusterMap::Node& node,
                                            const pb::UsageRequest& request) {
  const Retry retry(client, 2 * kLongestCounting);
  auto reply = co_await Unless(client.caller().Call<UsageMethod>(node.address(), request, kNever),
                               retry, kSilence, [&] { return IsLost(client, node, 0); });
  if (!reply) co_return Silence(node);
  UPWELL_CO_TRY(*reply);
  co_return std::move((*reply)->message);
}

// A shard that moves meanwhile may be in two answers, or in none.
Task<ChargedRoom> SumOverNodes(Client& client, const pb::UsageRequest& request, std::string& name) {
  const auto map = client.view().map();
  std::vector<Task<Result<pb::UsageResponse>>> calls;
  for (const ClusterMap::Node& node : map->nodes()) {
    if (IsRunning(node)) calls.push_back(AskForUsage(client, node, request));
  }
  ChargedRoom sum;
  Status obstacle(Code::kUnavailable, "some shards have no owner, or are changing hands");
  std::set<std::uint32_t> counted;
  std::uint32_t shard_count = 1;
  bool has_names_in_doubt = false;
  for (const Result<pb::UsageResponse>& reply : co_await WhenAll(std::move(calls))) {
    if (!reply.ok() && MayPass(obstacle.code())) obstacle = reply.status();
    if (!reply.ok()) continue;
    if (!reply->obstacle().empty() && MayPass(obstacle.code()))
      obstacle = {Code::kUnavailable, reply->obstacle()};
    shard_count = std::max(shard_count, reply->shard_count());
    if (std::ranges::any_of(reply->shards(), [&](auto shard) { return counted.contains(shard); }))
      continue;
    has_names_in_doubt |= !counted.empty() && name != reply->name();
    name = reply->name();
    counted.insert(reply->shards().begin(), reply->shards().end());
    for (const auto& room : reply->rooms()) AddRoom(room, sum.by_name[room.name()]);
  }
  if (counted.size() < shard_count || has_names_in_doubt) sum.shortfall = std::move(obstacle);
  co_return sum;
}

}  // namespace

Task<Result<RoomUsage>> GetUsage(Client& client, std::string name) {
  if (!name.empty()) UPWELL_CO_TRY(CheckNameOrReference(name));
  UPWELL_CO_LET(has_it, co_await HasLevel(client, Level::kRelease07));
  if (!has_it)
    co_return Status(Code::kInvalidArgument, "usage is counted once all nodes have been upgraded");
  pb::UsageRequest request;
  request.set_name(name);
  for (Retry retry(client);; co_await retry.Pause()) {
    ChargedRoom sum = co_await SumOverNodes(client, request, name);
    if (sum.shortfall.ok()) {
      RoomUsage whole = std::move(sum.by_name[name]);
      whole.name = name;
      sum.by_name.erase(name);
      for (auto& [below, part] : sum.by_name) whole.parts.push_back(std::move(part));
      co_return whole;
    }
    if (!MayPass(sum.shortfall.code())) co_return sum.shortfall;
    retry.NoteObstacle(sum.shortfall);
    UPWELL_CO_TRY(co_await RefreshWithin(client, retry));
    if (retry.expired()) co_return retry.GiveUp("count the room");
  }
}

Task<ChargedRoom> MeasureQuotas(Client& client) {
  if (Status found = co_await client.RefreshMap(); !found.ok())
    co_return ChargedRoom{{}, std::move(found)};
  pb::UsageRequest request;
  request.set_of_quotas(true);
  std::string name;
  co_return co_await SumOverNodes(client, request, name);
}

Task<Status> SetQuota(Client& client, std::string name, std::optional<std::int64_t> bytes,
                      bool* in_doubt) {
  UPWELL_CO_TRY(CheckNameOrReference(name));
  UPWELL_CO_LET(has_it, co_await HasLevel(client, Level::kRelease07));
  if (!has_it)
    co_return Status(Code::kInvalidArgument, "quotas begin once all nodes have been upgraded");
  pb::Edit edit;
  edit.mutable_set_quota()->set_name(std::move(name));
  if (bytes) edit.mutable_set_quota()->set_bytes(*bytes);
  co_return (co_await CommitEdit(client, std::move(edit), in_doubt)).status();
}

}  // namespace upwell
