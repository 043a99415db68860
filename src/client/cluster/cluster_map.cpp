#include "client/cluster/cluster_map.h"

#include <algorithm>

namespace upwell {

Result<ClusterMap> ClusterMap::Decode(pb::ClusterMap message) {
  const Status malformed(Code::kUnavailable, "a node sent a malformed map of the cluster");
  ClusterMap map;
  map.message_ = std::move(message);
  auto& nodes = *map.message_.mutable_nodes();
  std::sort(nodes.pointer_begin(), nodes.pointer_end(),
            [](const Node* a, const Node* b) { return a->id() < b->id(); });
  for (const Node& node : nodes) {
    if (node.state() == pb::ClusterMap::NODE_UP) map.up_nodes_.push_back(NodeId{node.id()});
  }
  for (const pb::ClusterMap::Shard& shard : map.message_.shards()) {
    const int size = shard.members_size();
    if (shard.nodes_size() != size || shard.roles_size() != size) return malformed;
    if (shard.lacks_second_machine()) map.on_one_machine_.insert(ShardId(map.write_sets_.size()));
    std::vector<Member>& members = map.write_sets_.emplace_back();
    for (int i = 0; i < size; ++i) {
      members.push_back({MemberId{shard.members(i)}, NodeId{shard.nodes(i)}, shard.roles(i)});
      if (map.Find(members.back().node) == nullptr) return malformed;
    }
  }
  map.message_.clear_shards();
  return map;
}

const ClusterMap::Node* ClusterMap::Find(NodeId node) const {
  const auto found = std::partition_point(
      nodes().begin(), nodes().end(), [&](const Node& other) { return other.id() < Raw(node); });
  return found != nodes().end() && found->id() == Raw(node) ? &*found : nullptr;
}

std::span<const ClusterMap::Member> ClusterMap::WriteSet(ShardId shard) const {
  if (Raw(shard) >= write_sets_.size()) return {};
  return write_sets_[Raw(shard)];
}

}  // namespace upwell
