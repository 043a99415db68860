// How the two ends of a connection agree on a version of the wire, and on the cluster.
#pragma once

#include "base/release.h"
#include "upwell/result.h"

namespace upwell {

// The newest version that both speak. A failure says which side to upgrade.
Result<std::uint8_t> AgreeOnVersion(WireVersions caller, WireVersions node);

struct ClusterIdentity {
  std::uint64_t id = 0;  // Zero: not known yet.
  std::uint64_t life = 0;
  std::uint32_t era = 0;
  std::uint32_t restored_era = 0;  // The last that began from a backup. Only nodes know it.
};

// Fails with kOtherCluster unless `found` is the `known` cluster, or what a recovery from its own
// archive made of it.
Status CheckSameCluster(ClusterIdentity known, ClusterIdentity found);

inline constexpr std::string_view kClusterWentBack =
    "the cluster has been restored to an earlier time; connect again";

}  // namespace upwell
