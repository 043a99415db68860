// Works out how many more failures a cluster can take, from what its nodes say.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/failure_units.h"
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
  // What all nodes share does not count.
  void Join(const std::string& name, const std::string& machine, const std::string& boot_id);
  // A node that is known to fail together with that member of etcd.
  const ClusterMap::Node* NodeBeside(const std::string& member) const;
  std::string UnitOfMember(const std::string& member) const;
  std::string AdviceOnRacks() const;
  int SpareCopies() const;
  int SpareMachines() const;
  int SpareEtcdMembers() const;
  int SpareAmong(const pb::Voters& nodes) const;

  const ClusterMap& map_;
  bool on_one_machine_ = false;
  bool on_several_kernels_ = false;
  bool on_one_host_ = false;
  bool has_hidden_host_ = false;
  FailureUnits units_;
  std::map<NodeId, bool> fit_;          // Whether each has all of its pieces.
  std::optional<pb::Voters> notaries_;  // Once the committer is heard.
  pb::Voters etcd_;
  pb::Voters bookmarks_;
};

}  // namespace upwell
