// Who keeps each shard, as one node last reported it.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/copies.h"
#include "base/ids.h"
#include "base/release.h"
#include "base/time.h"
#include "upwell/result.h"
#include "wire/handshake.h"
#include "wire/messages.pb.h"

namespace upwell {

// Nodes of 0.7.0 do not tell theirs.
inline constexpr Duration kUsualWriteWindow = 60s;

// A constant, shared between threads.
class ClusterMap {
 public:
  using Node = pb::ClusterMap::Node;
  struct Member {
    MemberId id{};
    NodeId node{};
    pb::Role role = pb::ROLE_LEFT;

    bool operator==(const Member&) const = default;
  };

  // Empty, and older than any other.
  ClusterMap() = default;
  // Fails unless every node that the message mentions is listed in it.
  static Result<ClusterMap> Decode(pb::ClusterMap message);

  std::uint64_t version() const { return message_.version(); }
  std::uint64_t cluster_id() const { return message_.cluster_id(); }
  ClusterIdentity identity() const { return {cluster_id(), message_.life(), message_.era()}; }
  Level level() const { return static_cast<Level>(message_.level()); }
  // Its nodes may be of a release that this one does not run beside.
  bool is_too_old() const { return shard_count() > 0 && level() < kOldestAppendedLevel; }
  const auto& nodes() const { return message_.nodes(); }
  // Those that are neither down nor draining, by id.
  std::span<const NodeId> up_nodes() const { return up_nodes_; }
  std::size_t copies() const { return std::max<std::size_t>(message_.copies(), kFewestCopies); }
  Duration write_window() const {
    return message_.write_window_ms() > 0 ? message_.write_window_ms() * 1ms : kUsualWriteWindow;
  }
  std::size_t shard_count() const { return write_sets_.size(); }

  // These two give null if there is none.
  const Node* Find(NodeId node) const;
  const Node* committer() const { return Find(NodeId{message_.committer_node()}); }

  // Empty if the shard has no members yet.
  std::span<const Member> WriteSet(ShardId shard) const;
  // See `LogState::LacksSecondMachine`.
  bool LacksSecondMachine(ShardId shard) const { return on_one_machine_.contains(shard); }

  bool HasSameRoles(const ClusterMap& other) const {
    return write_sets_ == other.write_sets_ &&
           message_.committer_node() == other.message_.committer_node();
  }

 private:
  pb::ClusterMap message_;  // Nodes sorted by id, and no shards.
  std::vector<NodeId> up_nodes_;
  std::vector<std::vector<Member>> write_sets_;
  std::set<ShardId> on_one_machine_;
};

inline bool IsRunning(const ClusterMap::Node& node) {
  return node.state() == pb::ClusterMap::NODE_UP || node.state() == pb::ClusterMap::NODE_DRAINING;
}

}  // namespace upwell
