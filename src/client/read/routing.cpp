#include "client/read/routing.h"

#include <algorithm>

#include "wire/methods.h"

namespace upwell {
namespace {

bool Contains(std::span<const NodeId> nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

Task<> Tell(Client& client, pb::HintRequest request, std::vector<ShardId> shards,
            std::vector<NodeId> told) {
  co_await Yield();
  const auto routes = client.view().routes();
  for (const ShardId shard : shards) {
    const std::optional<NodeId> node = ChooseNode(*routes, shard);
    if (!node || Contains(told, *node)) continue;
    told.push_back(*node);
    client.caller().Tell<HintMethod>(routes->map->Find(*node)->address(), request);
  }
}

}  // namespace

std::optional<NodeId> ChooseNode(const ClusterView::Routes& routes, ShardId shard,
                                 std::span<const NodeId> shunned) {
  // The reader may know of shards that a recovery has undone. Any node can tell it so.
  const std::size_t shards = routes.map->shard_count();
  if (shards > 0) shard = static_cast<ShardId>(Raw(shard) % shards);
  std::optional<NodeId> suspect;
  for (const ClusterMap::Member& member : routes.map->WriteSet(shard)) {
    if (member.role != pb::ROLE_SERVING || Contains(shunned, member.node)) continue;
    if (!routes.suspects.contains(member.node)) return member.node;
    if (!suspect) suspect = member.node;
  }
  return suspect;
}

void TellOwners(Client& client, const Reader& reader, const Hint& hint, std::vector<NodeId> told) {
  if (hint.also_tell.empty()) return;
  pb::HintRequest request;
  request.set_array(Raw(reader.array_id()));
  request.set_reader(Raw(reader.id(client)));
  request.set_hint(hint.payload);
  client.Spawn(Tell(client, std::move(request), hint.also_tell, std::move(told)));
}

}  // namespace upwell
