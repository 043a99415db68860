// Has the owners of a running cluster copy their shards to a backup, as they do to a standby.
#pragma once

#include <map>

#include "base/single_flight.h"
#include "node/standby/standby_methods.h"
#include "recovery/cluster_archive.h"
#include "tiers/archive/shard_copier.h"

namespace upwell {

// The destination may be a disk of the command's machine, or need keys that only the command has.
// So a node is used only once it has found the backup's lock there, and the command has read what
// the node stored.
class OwnerCopies {
 public:
  // Without a cluster or a place, it copies nothing.
  OwnerCopies(ClusterArchive* cluster, Archive& destination, std::string place, std::string lock,
              ShardCopier::Rules rules);

  // Gives false if the caller has to copy the shard itself, and so meets any lasting failure.
  Task<bool> Copy(ShardRoot root, Copied& copied);

  // How many shards keep all owners busy.
  std::size_t width() const;

 private:
  Task<bool> Reaches(ClusterMap::Node node);
  Task<Result<pb::CopyShardsResponse>> Ask(ClusterMap::Node node, pb::CopyShardsRequest request,
                                           Duration patience);

  ClusterArchive* cluster_;
  Archive& destination_;
  pb::CopyShardsRequest common_;
  std::map<std::uint32_t, bool> reaches_;  // By node.
  SingleFlight<std::uint32_t, bool> probes_;
};

}  // namespace upwell
