// Works out how many more failures a cluster can take, from what its nodes say.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/cluster/cluster_map.h"
#include "upwell/info.h"

namespace upwell {

// Whatever it has not heard to be well counts as failed already. The map must outlive it.
class Margin {
 public:
  explicit Margin(const ClusterMap& map);

  void Hear(const ClusterMap::Node& node, const pb::StatusResponse& response);
  void Report(ClusterStatus& status) const;

 private:
  struct FitNode {
    std::string unit;  // What fails as one: its machine, the host of its container, or itself.
    bool has_all_pieces = false;
  };

  std::string UnitOf(const ClusterMap::Node& node) const;
  int SpareCopies() const;
  int SpareMachines() const;
  int SpareEtcdMembers() const;
  int SpareNotaries(const pb::Voters& notaries) const;

  const ClusterMap& map_;
  bool on_one_machine_ = false;
  bool on_several_kernels_ = false;
  std::map<NodeId, FitNode> fit_;
  std::optional<pb::Voters> notaries_;  // Once the committer is heard.
  pb::Voters etcd_;
};

}  // namespace upwell
