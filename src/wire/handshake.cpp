#include "wire/handshake.h"

#include <algorithm>

#include "base/status.h"
#include "log/state/eras.h"

namespace upwell {

Result<std::uint8_t> AgreeOnVersion(WireVersions caller, WireVersions node) {
  if (caller.newest < node.oldest) {
    return Error(Code::kInvalidArgument,
                 "this client is too old for the cluster; upgrade Upwell on the client (it speaks "
                 "wire version {}, and the node needs at least {})",
                 caller.newest, node.oldest);
  }
  if (caller.oldest > node.newest) {
    return Error(Code::kInvalidArgument,
                 "the cluster is too old for this client; upgrade Upwell on the nodes (they speak "
                 "wire version {}, and the client needs at least {})",
                 node.newest, caller.oldest);
  }
  return std::min(caller.newest, node.newest);
}

ClusterIdentity IdentityOf(const pb::Found& found) {
  ClusterIdentity identity{found.cluster_id(), found.life(), found.era(), found.restored_era()};
  for (const pb::Found::Undone& undone : found.undone()) {
    if (undone.life() != 0) identity.former_lives[EraOf(Version{undone.after()})] = undone.life();
  }
  return identity;
}

Status CheckSameCluster(const ClusterIdentity& known, const ClusterIdentity& found) {
  if (known.id == 0) return {};
  if (found.id != known.id)
    return {Code::kOtherCluster, "another cluster now answers at this address; connect again"};
  if (found.life == known.life) return {};
  // Versions grow with the era, but a restored backup may use the same ones again.
  const auto former = found.former_lives.find(known.era);
  const bool was_another = former != found.former_lives.end() && former->second != known.life;
  if (found.era <= known.era || found.restored_era > known.era || was_another)
    return {Code::kOtherCluster, std::string(kClusterWentBack)};
  return {};
}

}  // namespace upwell
