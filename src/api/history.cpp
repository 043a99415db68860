// The calls of `Cluster` that list, open and return to moments.
#include "client/catalog/history.h"

#include "api/handles.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"

namespace upwell {

Result<std::vector<MomentInfo>> Cluster::History(const std::string& name) const {
  return state_->Run(ListHistory, name, std::nullopt);
}

Result<std::optional<MomentInfo>> Cluster::FindMoment(
    const std::string& name, std::chrono::system_clock::time_point time) const {
  UPWELL_LET(found, state_->Run(ListHistory, name, time));
  return found.empty() ? std::nullopt : std::optional(found.front());
}

Result<Snapshot> Cluster::OpenMoment(const MomentInfo& moment) const {
  auto opened = OpenSnapshot(moment.snapshot.name);
  const bool has_ended = opened.ok()
                             ? IsAnother(moment.snapshot, opened->version(), opened->info().id)
                             : opened.code() == Code::kNotFound;
  return has_ended ? Released(moment.snapshot) : opened;
}

Status Cluster::Revert(const std::string& name, const MomentInfo& moment) const {
  const Status outcome = state_->RunChange(upwell::Revert, name, moment.snapshot).status();
  state_->named_labels->Forget();
  return outcome;
}

Status Cluster::KeepHistory(const std::string& name, std::chrono::microseconds time) const {
  return state_->RunChange(upwell::KeepHistory, name, time);
}

Status Cluster::Purge(const std::string& name) const {
  if (name.empty()) return {Code::kInvalidArgument, "the name to purge is empty"};
  return state_->RunChange(PurgeHistory, name);
}

}  // namespace upwell
