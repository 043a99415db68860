// What `up` remembers about a cluster, in cluster.json.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "upwell/result.h"

namespace upwell {

inline constexpr int kEtcdMembers = 3;

struct LocalPlan {
  struct EtcdMember {
    int client_port = 0;
    int peer_port = 0;
  };
  struct Node {
    int id = 0;
    int port = 0;
    int http_port = 0;
    bool drained = false;
  };

  bool etcd_founded = false;  // Until then no node has run, so etcd holds nothing.
  bool formed = false;        // It has been ready once.
  int founders = 0;
  int racks = 0;
  bool tls = false;
  std::vector<EtcdMember> etcd;
  std::vector<Node> nodes;

  // Fails with kNotFound if `up` has made no cluster in `dir`.
  static Result<LocalPlan> Load(const std::filesystem::path& dir);
  Status Save(const std::filesystem::path& dir) const;

  // Of the nodes that are not drained.
  std::vector<std::string> Addresses() const;
  std::string AddressList() const;
};

std::string LoopbackAddress(int port);

}  // namespace upwell
