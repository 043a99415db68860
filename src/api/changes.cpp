// The public calls that tell what has been written.
#include "client/catalog/changes.h"

#include "api/cluster_state.h"

namespace upwell {

Result<LogPlace> Cluster::Place() const { return state_->Run(FindLogPlace); }

Result<WrittenBoxes> Cluster::WrittenSince(std::uint64_t version,
                                           const std::vector<std::uint64_t>& arrays,
                                           const Snapshot* snapshot) const {
  return state_->Run(FindWritten, Version{version}, arrays,
                     snapshot != nullptr ? snapshot->info().name : std::string());
}

}  // namespace upwell
