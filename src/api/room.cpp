// The calls of `Cluster` that count room and limit it.
#include "api/cluster_state.h"
#include "client/catalog/room_usage.h"

namespace upwell {

Result<RoomUsage> Cluster::UsageOf(const std::string& name) const {
  return state_->RunLong(GetUsage, name);
}

Status Cluster::SetQuota(const std::string& name, std::optional<std::int64_t> bytes) const {
  return state_->RunChange(upwell::SetQuota, name, bytes);
}

}  // namespace upwell
