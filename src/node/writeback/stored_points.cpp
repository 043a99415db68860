#include "node/writeback/stored_points.h"

#include "node/archive/kept_roots.h"
#include "node/archive/recovery_points.h"
#include "node/writeback/light_points.h"

namespace upwell {

void StoredPoints::OnRecord(const pb::Record& record) {
  if (record.has_recoverable()) {
    unlogged_.clear();
    read_.clear();
  }
  if (!record.has_archived() && !record.has_checkpoint()) return;
  if (!unlogged_.empty() && unlogged_.back().until == kLatest)
    unlogged_.back().until = last_abandoned_ = log_.state().version;
  const LogMachine& machine = log_.machine();
  if (log_.state().recoverable >= machine.checkpoint().version) return;
  for (std::uint32_t shard = 0; shard < log_.state().shards.size(); ++shard) {
    if (machine.BehindCheckpoint(ShardId{shard})) return;
  }
  unlogged_.push_back({RootsToKeep(log_.state())});
}

// The roots are noted before the listing. A point that it misses has those roots or later ones, or
// is a lighter form of one that it shows.
Task<Result<StoredPoints::Needed>> StoredPoints::FindNeeded() {
  const LogState checkpoint = log_.machine().checkpoint();
  Needed needed{.recoverable = log_.state().recoverable, .lightened_through = checkpoint.version};
  for (ShardRoot& root : RootsToKeep(log_.state())) {
    if (log_.Owns(root.shard)) needed.shards.push_back({std::move(root), {}});
  }
  const std::vector<Unlogged> unlogged = unlogged_;
  const Result<RecoveryPoints> listed = co_await RecoveryPoints::List(archive_);
  if (listed.code() == Code::kNotFound && needed.recoverable == Version{}) co_return needed;
  UPWELL_CO_TRY(listed);
  // A point is deleted only for a later one, so one without a successor is just out of sight.
  std::set<Version, std::greater<>> stored = listed->all();
  if (!read_.empty() && read_.rbegin()->first > listed->newest()) stored.insert(read_.rbegin()->first);
  needed.newest = *stored.begin();
  const auto is_outdated = [&](const Unlogged& point) { return point.until <= needed.newest; };
  std::erase_if(unlogged_, is_outdated);
  for (const Unlogged& point : unlogged) {
    if (is_outdated(point)) continue;
    for (auto& [newest, of_points] : needed.shards)
      of_points.push_back(point.roots[Raw(newest.shard)]);
    if (point.until != kLatest) needed.lightened_through = needed.recoverable;
  }
  std::erase_if(read_, [&](const auto& point) { return !stored.contains(point.first); });
  Version newest_version{};
  for (const Version taken_at : stored) {
    if (taken_at < needed.recoverable) continue;
    if (!read_.contains(taken_at)) {
      UPWELL_CO_LET(point, co_await ReadRecoveryPoint(archive_, taken_at));
      read_.emplace(taken_at, std::move(point));
    }
    const LogState& point = read_.at(taken_at);
    // One that has landed after a later name counts for nothing.
    if (taken_at == needed.newest) newest_version = point.version;
    if (point.version < needed.recoverable || point.version > newest_version) continue;
    needed.points.push_back(taken_at);
    if (HasEndedMoments(point, checkpoint)) needed.lightened_through = needed.recoverable;
    const std::vector<ShardRoot> roots = RootsToKeep(point);
    for (auto& [newest, of_points] : needed.shards) of_points.push_back(roots[Raw(newest.shard)]);
  }
  if (needed.points.empty())
    co_return Error(Code::kOutdated, "the recovery point is being replaced");
  co_return needed;
}

}  // namespace upwell
