// How the two ends of a connection agree on a version of the wire, and on the cluster.
#pragma once

#include <map>

#include "base/release.h"
#include "log/records/records.pb.h"
#include "upwell/result.h"

namespace upwell {

// The newest version that both speak. A failure says which side to upgrade.
Result<std::uint8_t> AgreeOnVersion(WireVersions caller, WireVersions node);

struct ClusterIdentity {
  std::uint64_t id = 0;  // Zero: not known yet.
  std::uint64_t life = 0;
  std::uint32_t era = 0;
  // Only nodes know the rest.
  std::uint32_t restored_era = 0;                            // The last that began from a backup.
  std::map<std::uint32_t, std::uint64_t> former_lives = {};  // By era, as far as they are known.
};

ClusterIdentity IdentityOf(const pb::Found& found);

// Fails with kOtherCluster unless `found` is the `known` cluster, or what a recovery from its own
// archive made of it.
Status CheckSameCluster(const ClusterIdentity& known, const ClusterIdentity& found);

inline constexpr std::string_view kClusterWentBack =
    "the cluster has been restored to an earlier time; connect again";

}  // namespace upwell
