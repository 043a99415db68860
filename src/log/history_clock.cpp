#include "log/history_clock.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr int kMaxClockGaps = 16;  // Past it, the oldest two are joined.

std::int64_t WithinTime(std::int64_t us) { return std::clamp(us, -kEndOfTimeUs, kEndOfTimeUs); }

void AddClockGap(pb::HistoryClock& clock, const pb::Stamp& from) {
  auto& gaps = *clock.mutable_gaps();
  pb::HistoryClock::Gap& gap = *gaps.Add();
  *gap.mutable_from() = from;
  *gap.mutable_until() = clock.now();
  if (gaps.size() <= kMaxClockGaps) return;
  *gaps[1].mutable_from() = gaps[0].from();
  gaps.DeleteSubrange(0, 1);
}

}  // namespace

void AdvanceClock(LogState& state, const pb::UnparsedBatch& batch) {
  if (state.level < Level::kRelease05) return;
  state.history.now_us = std::clamp<std::int64_t>(batch.time_us(), 0, kEndOfTimeUs);
  if (state.level < Level::kRelease06 || !batch.has_elapsed_us()) return;

  pb::HistoryClock& clock = state.history.clock;
  // Earlier levels left changes unrecorded, and a recovery loses those after its recovery point.
  const bool follows_gap = clock.has_now()
                               ? clock.life() != state.found.life()
                               : !state.catalog->arrays.empty() || !state.catalog->groups.empty() ||
                                     state.last_freed != Version{};
  const pb::Stamp last = clock.now();
  const std::int64_t elapsed_us = std::clamp<std::int64_t>(batch.elapsed_us(), 0, kEndOfTimeUs);
  std::int64_t leap_us = state.history.now_us - last.date_us() - elapsed_us;
  if (batch.follows_outage() || !clock.has_now()) {
    clock.set_outages(clock.outages() + 1);
    leap_us = std::min<std::int64_t>(leap_us, 0);
  }
  pb::Stamp& now = *clock.mutable_now();
  now.set_date_us(state.history.now_us);
  now.set_running_us(WithinTime(last.running_us() + elapsed_us));
  now.set_set_by_us(WithinTime(last.set_by_us() + leap_us));
  clock.set_life(state.found.life());
  if (follows_gap) AddClockGap(clock, last);
}

pb::Stamp StampBefore(pb::Stamp stamp, std::int64_t earlier_us) {
  stamp.set_date_us(stamp.date_us() - earlier_us);
  stamp.set_running_us(stamp.running_us() - earlier_us);
  return stamp;
}

}  // namespace upwell
