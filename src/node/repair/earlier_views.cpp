#include "node/repair/earlier_views.h"

#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "node/writeback/views.h"
#include "tiers/common/loss.h"

namespace upwell {
namespace {

// There is more than one only while some shard cannot be archived.
constexpr std::size_t kMostCheckpointsKept = 16;

}  // namespace

// A shard has either kept up, or been stuck since one of the first.
void EarlierViews::OnRecord(const AppliedRecord& applied) {
  if (!applied.outcome.status.ok()) return;
  if (applied.record.has_recoverable()) checkpoints_.clear();
  if (!applied.record.has_recoverable() && !applied.record.has_archived()) return;
  const LogState& newest = log_.machine().checkpoint();
  if (!checkpoints_.empty() && checkpoints_.back().version == newest.version) return;
  if (checkpoints_.size() == kMostCheckpointsKept)
    checkpoints_.erase(checkpoints_.begin() + kMostCheckpointsKept / 2);
  checkpoints_.push_back(
      {.level = newest.level, .version = newest.version, .catalog = newest.catalog});
}

Task<Result<EarlierViews::Found>> EarlierViews::Find(ShardRoot root) const {
  std::map<Version, LogState> states;
  for (const LogState& state : checkpoints_) states[state.version] = state;
  states[log_.machine().checkpoint().version] = log_.machine().checkpoint();
  const Result<RecoveryPoints> points = co_await RecoveryPoints::List(archive_);
  if (points.code() != Code::kNotFound) {
    UPWELL_CO_TRY(points);
    UPWELL_CO_LET(point, co_await points->NewestSound(log_.state().found.era()));
    if (point.state) states.try_emplace(point.state->version, *point.state);
  }
  Found found{.own = states.begin()->second};
  for (const auto& [version, state] : states) {
    if (version < root.revision) found.own = state;
    found.views.push_back(ViewsOf(state));
  }
  UPWELL_CO_LET(objects, co_await archive_.List(ShardFolder(root.shard)));
  for (const ObjectEntry& object : objects) {
    if (!ParseDoubtCatalogName(root.shard, object.name)) continue;
    const Result<Bytes> bytes = co_await archive_.Get(object.name, 0, object.size_bytes);
    if (IsLoss(bytes.code())) continue;
    UPWELL_CO_TRY(bytes);
    if (const Result<LogState> state = DecodeRecoveryPoint(*bytes); state.ok())
      found.views.push_back(ViewsOf(*state));
  }
  co_return found;
}

Task<Status> EarlierViews::KeepForDoubt(const ShardRoot& root, const LogState& own) const {
  const Bytes object =
      EncodeRecoveryPoint({.level = own.level, .version = own.version, .catalog = own.catalog});
  return archive_.Put(DoubtCatalogName(root.shard, root.revision, own.version), {object});
}

}  // namespace upwell
