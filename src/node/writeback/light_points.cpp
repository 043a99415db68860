#include "node/writeback/light_points.h"

#include "base/scope.h"
#include "log/moment_book.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "node/writeback/views.h"
#include "tiers/archive/shard_update.h"

namespace upwell {
namespace {

constexpr std::size_t kShardsLightenedAtOnce = 16;

// Null if it has ended.
const pb::Moment* FormIn(const LogState& later, const SnapshotEntry& moment) {
  const auto* kept = later.catalog->snapshots.Get(NameOfMoment(moment));
  return kept != nullptr ? (*kept)->moment.get() : nullptr;
}

// Those of the point that have ended, or have had a name purged.
std::vector<MomentPtr> EndedMoments(const LogState& point, const LogState& later) {
  std::vector<MomentPtr> ended;
  if (later.version <= point.version) return ended;
  for (const auto& [key, moment] : point.catalog->moments()) {
    const pb::Moment* kept = FormIn(later, *moment);
    if (kept == nullptr || kept->left_out_size() > moment->moment->left_out_size())
      ended.push_back(moment);
  }
  return ended;
}

void ForgetEndedMoments(LogState& point, const LogState& later) {
  Catalog catalog = *point.catalog;
  HistorySettings settings = point.history.settings;
  const MomentBook book{point, catalog, settings};
  std::set<std::string> purged;
  for (const MomentPtr& moment : EndedMoments(point, later)) {
    const pb::Moment* kept = FormIn(later, *moment);
    if (point.level < Level::kRelease06) {
      // It has no other way to say that a time is not covered.
      book.GiveWay(moment, moment->subject, pb::HistorySetting::ARCHIVE);
    } else if (kept == nullptr) {
      book.End(moment);
    } else {
      std::vector<std::string> names;
      std::ranges::set_difference(kept->left_out(), moment->moment->left_out(),
                                  std::back_inserter(names));
      book.LeaveOut(moment, names);
      purged.insert(names.begin(), names.end());
    }
  }
  for (const std::string& name : purged) catalog.ForgetUnseen(name);
  point.catalog = std::make_shared<const Catalog>(std::move(catalog));
  point.history.settings = std::move(settings);
}

// Stores only index pages. A shard whose index is lost stays as it is.
Task<Status> SweepForPoint(ArchiveIndex& index, const std::vector<ReadableView>& views, ShardId id,
                           ShardEntry& shard, std::vector<std::string>& uploaded) {
  for (bool more = !shard.root.empty(); more;) {
    ShardUpdate update(index, {id, LightenedRevision(shard.revision), shard.root}, views, 1);
    update.SkipCompaction();
    const Result<std::string> pointer = co_await update.Finish();
    std::ranges::move(update.objects(), std::back_inserter(uploaded));
    if (!pointer.ok()) co_return pointer.code() == Code::kDataLoss ? Status() : pointer.status();
    more = std::exchange(shard.root, *pointer) != *pointer && update.more_to_free();
  }
  co_return Status();
}

// Owners delete nothing that a stored point needs, so the old one is whole until it is removed.
Task<Status> LightenRecoveryPoint(GuardedArchive& archive, PulseKeeper& pulse, ArchiveIndex& index,
                                  LogState present, Version kept_base, Version last_abandoned) {
  const Version taken_at = present.version;
  const Version first = FirstVersionOfEra(present.found.era());
  UPWELL_CO_LET(points, co_await RecoveryPoints::List(archive));
  UPWELL_CO_LET(point, co_await ReadRecoveryPoint(archive, points.newest()));
  if (points.newest() >= taken_at || point.version < present.recoverable ||
      point.found.life() != present.found.life()) {
    co_return Error(Code::kOutdated, "the recovery point is being replaced");
  }
  // A try that failed may have left one copy of the new point beside the old.
  const bool alone =
      std::ranges::count_if(points.all(), [first](Version one) { return one >= first; }) == 1;
  if (alone && points.newest() >= last_abandoned && !HasEndedMoments(point, present))
    co_return Status();
  ForgetEndedMoments(point, present);

  const std::vector<ReadableView> views = ViewsOf(point);
  GuardedArchive::Uploads pages;
  Status swept;
  std::ignore = co_await ForEach(
      point.shards.size(), kShardsLightenedAtOnce, [&](std::size_t i) -> Task<Status> {
        if (!swept.ok()) co_return Status();
        const Status one = co_await SweepForPoint(index, views, static_cast<ShardId>(i),
                                                  point.shards[i], pages.names);
        if (!one.ok()) swept = one;
        co_return Status();
      });
  if (swept.ok()) swept = co_await pulse.Confirm(pages);
  if (!swept.ok()) {
    for (const std::string& name : pages.names) std::ignore = co_await archive.Discard(name);
    co_return swept;
  }

  const auto uploads = archive.BeginUploads(std::string(kRecoveryFolder));
  const Bytes object =
      co_await index.pages().runtime().Offload([point] { return EncodeRecoveryPoint(point); });
  UPWELL_CO_TRY(co_await PutCopies(archive, RecoveryPointCopies(taken_at), object));
  UPWELL_CO_TRY(co_await pulse.Confirm(*uploads));
  co_return co_await RemoveRecoveryPoints(archive, first, taken_at, kept_base);
}

}  // namespace

bool HasEndedMoments(const LogState& point, const LogState& later) {
  return !EndedMoments(point, later).empty();
}

Task<Status> PointLightener::Lighten(LogState present, Version kept_base) {
  if (done_at_ >= std::max(present.last_freed, points_.last_abandoned())) co_return Status();
  const Status status = co_await LightenRecoveryPoint(archive_, pulse_, index_, present, kept_base,
                                                      points_.last_abandoned());
  if (status.code() != Code::kNotFound) UPWELL_CO_TRY(status);
  done_at_ = present.version;
  co_return Status();
}

}  // namespace upwell
