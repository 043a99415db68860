#include "forecast/owners_ahead.h"

#include <algorithm>

#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr Duration kNotice = 500ms;  // Several archive latencies.
constexpr std::int64_t kMaxNoticeReads = 64;
constexpr std::int64_t kMaxTilesPerBox = 1024;  // A box this wide asks about every node anyway.

std::int64_t NoticeInReads(const Forecast& forecast) {
  const Pace& pace = forecast.pace;
  const std::int64_t needed =
      (kNotice + pace.burst) / std::max<Duration>(pace.interval, 1us) + forecast.batch;
  const std::int64_t believed =
      forecast.evidence / 2 + (forecast.basis == Basis::kDeclared ? 16 : 1);
  // An owner can act only as far as the forecast goes, and must not need telling at every read.
  const std::int64_t known = (forecast.end - forecast.next + 1) / 2;
  return std::min({needed, believed, known, kMaxNoticeReads});
}

}  // namespace

void OwnersAhead::ForEachShard(Box box, auto visit) const {
  if (box.cell_count() == 0) return;
  for (int dim = 0; dim < layout_->rank; ++dim) {
    if (layout_->shard_strides[dim] == 0) box[dim] = {box[dim].stop - 1, box[dim].stop};
  }
  const Cuts cuts(*layout_, box);
  for (std::int64_t i = 0; i < std::min(cuts.size(), kMaxTilesPerBox); ++i) {
    visit(layout_->ShardOf(cuts.ChunkAt(i)));
  }
}

std::vector<ShardId> OwnersAhead::ShardsToTell(const Forecast& forecast, const Box* reading,
                                               std::span<const std::int64_t> shape) {
  if (reading != nullptr && KeepsToItsShards(forecast.pattern, *reading)) return {};
  // A pattern that was adjusted, but did not fail, is close enough to what the owners have heard.
  if (forecast.pattern != last_.pattern || forecast.next < last_.next) {
    if (forecast.evidence <= last_.evidence) informed_until_.clear();
    origin_ += last_.next + (reading != nullptr ? 1 : 0) - forecast.next;
    checked_until_ = 0;
  }
  last_ = forecast;

  const std::int64_t next = forecast.next;
  const std::int64_t notice = NoticeInReads(forecast);
  const std::int64_t heeded_until = origin_ + std::min(next + 2 * notice, forecast.end);
  if (reading != nullptr) {
    ForEachShard(*reading, [&](ShardId shard) { informed_until_[shard] = heeded_until; });
  }
  std::vector<ShardId> shards;
  checked_until_ = std::max(checked_until_, next);
  for (; checked_until_ < std::min(next + notice, forecast.end); ++checked_until_) {
    ForEachShard(ClipTo(forecast.pattern.At(checked_until_), shape), [&](ShardId shard) {
      std::int64_t& until = informed_until_.try_emplace(shard, INT64_MIN).first->second;
      if (until > origin_ + checked_until_) return;
      until = heeded_until;
      shards.push_back(shard);
    });
  }
  return shards;
}

bool OwnersAhead::KeepsToItsShards(const Pattern& pattern, const Box& reading) const {
  // A sweep comes to other shards with each epoch.
  if (layout_->EpochOf(reading) != layout_->last_epoch()) return false;
  const auto stays = [&](const Coords& shift) {
    for (int dim = 0; dim < layout_->rank; ++dim) {
      if (shift[dim] != 0 && layout_->shard_strides[dim] != 0) return false;
    }
    return true;
  };
  return pattern.lanes.size() == 1 && stays(pattern.lanes.front().stride) &&
         std::ranges::all_of(pattern.levels, stays, &Pattern::Level::shift);
}

}  // namespace upwell
