#include "node/layout/layout_schedule.h"

#include <algorithm>

#include "base/units.h"

namespace upwell {
namespace {

// Adding steps to a chunk sends the steps that it had to the archive again. So they are added in
// portions of this part of its length. Fewer wait until the rewriting averages no more than this.
constexpr std::int64_t kPortions = 8;
constexpr double kRewriteRateBytesPerS = kMiB;
// Of one layout, in one look. They are the oldest that lack steps, so the rest get their turn.
constexpr std::int64_t kPlacesPerShard = 4;
constexpr std::int64_t kLeastPlaces = 256;

RangeSet Without(RangeSet steps, const RangeSet& others) {
  for (const auto& [start, stop] : others.runs()) steps.Remove(start, stop);
  return steps;
}

RangeSet SetOf(std::int64_t start, std::int64_t stop) {
  RangeSet steps;
  steps.Add(start, stop);
  return steps;
}

std::int64_t CountOf(const RangeSet& steps) {
  std::int64_t count = 0;
  for (const auto& [start, stop] : steps.runs()) count += stop - start;
  return count;
}

RangeSet Lacking(const ArrayEntry& array, const SecondLayout& layout, std::int64_t start,
                 std::int64_t stop) {
  const std::int64_t length = array.spec.shape[array.layout->order_dim];
  return Without(Without(SetOf(start, std::min(stop, length)), layout.covered), array.dropped);
}

}  // namespace

void LayoutSchedule::NoteWritten(ArrayId array, const Range& steps) {
  written_[0][array].Add(steps.start, steps.stop);
}

void LayoutSchedule::PutOff(const LayoutWork& work, MonotonicTime until) {
  const Layout& layout = *work.layout;
  const auto wait =
      waits_.find({layout.array, work.steps.start / layout.chunk_shape[layout.order_dim]});
  if (wait != waits_.end()) wait->second = {until, until};
}

std::optional<Range> LayoutSchedule::DueIn(const ArrayEntry& array, const SecondLayout& layout,
                                           std::int64_t place, const Wait& wait,
                                           MonotonicTime now) const {
  if (now < wait.not_before) return std::nullopt;
  const std::int64_t start = place * layout.chunk_steps();
  const std::int64_t stop = start + layout.chunk_steps();
  const RangeSet unbuilt = Without(SetOf(start, stop), Without(SetOf(start, stop), layout.unbuilt));
  if (!unbuilt.runs().empty())
    return Range{unbuilt.runs().begin()->first, unbuilt.runs().begin()->second};

  RangeSet quiet = Lacking(array, layout, start, stop);
  for (const auto& period : written_) {
    if (const auto steps = period.find(array.id()); steps != period.end())
      quiet = Without(std::move(quiet), steps->second);
  }
  if (quiet.runs().empty()) return std::nullopt;
  const std::int64_t held_steps =
      stop - start - CountOf(Without(SetOf(start, stop), layout.covered));
  auto held_bytes = static_cast<double>(held_steps * array.layout->cell_bytes());
  for (int dim = 0; dim < array.layout->rank; ++dim) {
    if (dim != array.layout->order_dim) held_bytes *= static_cast<double>(array.spec.shape[dim]);
  }
  const std::chrono::duration<double> waited = now - wait.lacking_since;
  if (CountOf(quiet) * kPortions < layout.chunk_steps() && !quiet.Covers(stop - 1, stop) &&
      waited.count() * kRewriteRateBytesPerS < held_bytes) {
    return std::nullopt;
  }
  // One claim takes the steps between the gaps too, up to the first that cannot be read.
  Range steps{quiet.runs().begin()->first, quiet.runs().rbegin()->second};
  const auto dropped = array.dropped.runs().upper_bound(steps.start);
  if (dropped != array.dropped.runs().end()) steps.stop = std::min(steps.stop, dropped->first);
  return steps;
}

std::optional<LayoutWork> LayoutSchedule::Next(const Catalog& catalog,
                                               const std::function<bool(ShardId)>& owns,
                                               MonotonicTime now, const std::set<ArrayId>& busy) {
  if (now - quiet_ >= period_began_) {
    written_[1] = std::exchange(written_[0], {});
    period_began_ = now;
  }
  std::optional<LayoutWork> work;
  std::pair<std::int64_t, MonotonicTime> longest_wait(INT64_MAX, kNever);
  std::erase_if(last_turns_,
                [&](const auto& last) { return !catalog.arrays.contains(last.first); });
  std::map<Place, Wait> waits;
  for (const auto& [id, unused] : catalog.with_layouts()) {
    const ArrayEntry& array = *catalog.arrays.at(id);
    for (const SecondLayout& layout : array.layouts) {
      const Layout& grid = *layout.layout;
      std::int64_t looks_left = std::max(kLeastPlaces, kPlacesPerShard * grid.shard_count);
      std::int64_t place = 0;
      const RangeSet lacking = Lacking(array, layout, 0, INT64_MAX);
      for (const auto& [start, stop] : lacking.runs()) {
        place = std::max(place, start / layout.chunk_steps());
        for (; place * layout.chunk_steps() < stop && looks_left > 0; ++place, --looks_left) {
          if (!owns(static_cast<ShardId>((grid.shard_offset + place) % grid.shard_count))) continue;
          const Place key{layout.id(), place};
          const Wait& wait = waits[key] = waits_.try_emplace(key, Wait{now}).first->second;
          const std::pair waited(last_turns_[layout.id()], wait.lacking_since);
          if (waited >= longest_wait || busy.contains(layout.id())) continue;
          if (const auto steps = DueIn(array, layout, place, wait, now)) {
            work = {id, layout.layout, *steps};
            longest_wait = waited;
          }
        }
      }
    }
  }
  waits_ = std::move(waits);
  if (work) last_turns_[work->layout->array] = ++turns_;
  return work;
}

}  // namespace upwell
