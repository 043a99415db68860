// The public `Snapshot`, and the calls of `Cluster` that give one.
#include "api/handles.h"
#include "client/catalog/snapshots.h"

namespace upwell {
namespace {

Result<Snapshot> Hold(const std::shared_ptr<Cluster::State>& cluster, Result<SnapshotInfo> info,
                      bool taken_here) {
  UPWELL_TRY(info);
  // The first I/O thread does the renewing.
  if (!info->lasting) UPWELL_TRY(cluster->pool->Io(0));
  return Snapshot(std::make_shared<Snapshot::State>(cluster, *std::move(info), taken_here));
}

}  // namespace

Snapshot::State::State(std::shared_ptr<Cluster::State> of, SnapshotInfo snapshot, bool taken_here)
    : cluster(std::move(of)),
      info(std::move(snapshot)),
      taken_by(taken_here ? std::optional(ThisProcess()) : std::nullopt) {
  if (!info.lasting) cluster->pool->view().Hold(info.name);
}

Snapshot::State::~State() {
  if (info.lasting || !cluster->pool->view().Unhold(info.name)) return;
  if (released || taken_by != ThisProcess()) return;
  // If this fails, the snapshot ends for want of renewal.
  cluster->RunAsync(
      0, [snapshot = info](Client& client) { return ReleaseSnapshot(client, snapshot); },
      [](const Status& /*outcome*/) {});
}

const SnapshotInfo& Snapshot::info() const { return state_->info; }

Status Snapshot::Release() const {
  if (state_->released) return {};
  UPWELL_TRY(state_->cluster->RunChange(ReleaseSnapshot, state_->info));
  state_->released = true;
  return {};
}

Result<Snapshot> Cluster::TakeSnapshot(std::uint64_t array, const std::string& group,
                                       const std::string& name) const {
  return Hold(state_, state_->RunChange(upwell::TakeSnapshot, ArrayId{array}, group, name), true);
}

Result<Snapshot> Cluster::OpenSnapshot(const std::string& name) const {
  return Hold(state_, state_->Run(FindSnapshot, name), false);
}

Result<std::vector<SnapshotInfo>> Cluster::ListSnapshots() const {
  return state_->Run(upwell::ListSnapshots);
}

}  // namespace upwell
