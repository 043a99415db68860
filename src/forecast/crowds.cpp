#include "forecast/crowds.h"

#include <algorithm>
#include <numeric>

#include "forecast/chunk_table.h"

namespace upwell {
namespace {

constexpr std::size_t kTracksPerTile = 8;    // A new one replaces the least lately read.
constexpr std::int64_t kMaxTracks = 32'768;  // Then all are dropped, and sweeps are found again.
constexpr std::int64_t kMinGap = 32;         // A step this near a track joins it.
constexpr std::int64_t kMaxLatticeChecked = 1024;
constexpr int kMinRequests = 3;  // One long read is no sweep.
constexpr int kMaxForeseen = 8;  // Then its readers need no help.

constexpr int kDoubtPerFalseStart = 4;
constexpr int kMaxDoubt = 32;
constexpr int kMovesToConvince = 16;  // In a shuffle, the front seldom moves so often.

constexpr Duration kMinPatience = 1s;
constexpr Duration kMaxPatience = 10min;

}  // namespace

std::optional<Crowds::Sweep> Crowds::OnRead(const Layout& layout, const ChunkKey& chunk,
                                            ReaderId reader, bool foreseen, MonotonicTime now) {
  if (track_count_ >= kMaxTracks) {
    tiles_.clear();
    track_count_ = 0;
  }
  const auto tile = foreseen ? tiles_.find(TileOf(chunk)) : tiles_.try_emplace(TileOf(chunk)).first;
  if (tile == tiles_.end()) return {};
  std::vector<Track>& tracks = tile->second;
  Track* track = Nearest(tracks, chunk.step, now);
  if (foreseen && (track == nullptr || track->stride == 0 || track->foreseen >= kMaxForeseen)) {
    return {};
  }
  if (track == nullptr) {
    const bool room = tracks.size() < kTracksPerTile;
    track =
        room ? &tracks.emplace_back() : &*std::ranges::min_element(tracks, {}, &Track::last_read);
    track_count_ += room ? 1 : 0;
    *track = {.number = ++last_number_};
  }
  const bool same_request = reader == track->last_reader && now == track->last_read;
  const Duration gap = now - track->last_read;
  track->last_reader = reader;
  track->last_read = now;
  if (std::ranges::find(track->steps, chunk.step) != track->steps.end()) return {};
  track->foreseen = foreseen ? track->foreseen + 1 : 0;
  if (!same_request) track->requests = std::min(track->requests + 1, kMinRequests + kMaxDoubt);
  Add(*track, chunk.step);

  const std::int64_t stride = StrideOf(*track, layout, chunk);
  if (track->stride != 0 && stride * track->stride <= 0)
    doubt_ = std::min(doubt_ + kDoubtPerFalseStart, kMaxDoubt);
  if (stride != track->stride) {
    track->stride = stride;
    track->origin = stride > 0 ? track->high : track->low;
    track->next = track->disorder = track->moves = 0;
    track->pace = {};
    if (stride != 0) track->pace.Add(gap);
  }
  if (stride == 0) return {};
  std::optional<Forecast> forecast = MoveFront(*track, layout, chunk, now);
  if (!forecast) return {};
  if (++track->moves > kMovesToConvince) doubt_ /= 2;
  return Sweep{track->number, std::move(*forecast)};
}

Crowds::Track* Crowds::Nearest(std::vector<Track>& tracks, std::int64_t step, MonotonicTime now) {
  Track* nearest = nullptr;
  std::int64_t least = INT64_MAX;
  for (Track& track : tracks) {
    const Pace& pace = track.pace.pace();
    const Duration patience =
        pace.known() ? kMinPatience + 4 * (pace.interval + pace.burst) : kMaxPatience;
    const std::int64_t gap = std::abs(step - track.steps.back());
    const std::int64_t reach = std::max(kMinGap, 2 * (track.disorder + 1) * std::abs(track.stride));
    if (gap >= least || gap > reach || now - track.last_read > patience) continue;
    nearest = &track;
    least = gap;
  }
  return nearest;
}

void Crowds::Add(Track& track, std::uint32_t step) {
  track.steps.push_back(step);
  track.low = track.high = step;
  track.spacing = 0;
  for (const std::int64_t other : track.steps) {
    track.low = std::min(track.low, other);
    track.high = std::max(track.high, other);
    if (track.spacing != 1) track.spacing = std::gcd(track.spacing, other - step);
  }
}

std::int64_t Crowds::StrideOf(const Track& track, const Layout& layout, ChunkKey tile) const {
  const std::int64_t count = std::ssize(track.steps);
  const bool is_exact =
      track.high - track.low == (count - 1) * track.spacing &&
      (std::ranges::is_sorted(track.steps) || std::ranges::is_sorted(track.steps, std::greater()));
  if (track.requests < kMinRequests + (is_exact || track.stride != 0 ? 0 : doubt_)) return 0;
  // Steps that other nodes own are not holes.
  std::int64_t places = (track.high - track.low) / track.spacing + 1;
  if (places > 2 * count && places <= kMaxLatticeChecked &&
      layout.shard_strides[layout.order_dim] != 0) {
    for (std::int64_t step = track.low; step <= track.high; step += track.spacing) {
      tile.step = static_cast<std::uint32_t>(step);
      places -= owns_(layout, tile) ? 0 : 1;
    }
  }
  if (places > 2 * count) return 0;

  // A sweep that runs in order puts its newer half a half of its span from its older half.
  const std::int64_t half = count / 2;
  const auto sum = [&](auto from) { return std::accumulate(from, from + half, std::int64_t{0}); };
  const std::int64_t drift = (sum(track.steps.end() - half) - sum(track.steps.begin())) / half;
  if (4 * std::abs(drift) >= track.high - track.low)
    return drift > 0 ? track.spacing : -track.spacing;
  return std::abs(track.stride) == track.spacing && drift * track.stride > 0 ? track.stride : 0;
}

std::optional<Forecast> Crowds::MoveFront(Track& track, const Layout& layout, ChunkKey chunk,
                                          MonotonicTime now) {
  const std::int64_t index = (chunk.step - track.origin) / track.stride;
  if (track.next > 0) {
    track.disorder = std::max(track.disorder, track.next - index);
    if (index < track.next) return {};
    // The time is shared among the steps that the front passed, so that the mean is right.
    const std::int64_t passed = index + 1 - track.next;
    for (std::int64_t i = 0; i < std::min(passed, kMinGap); ++i) {
      track.pace.Add((now - track.last_moved) / passed);
    }
  }
  track.last_moved = now;
  track.next = std::max<std::int64_t>(index, 0) + 1;
  track.disorder = std::min(track.disorder, track.high - track.low);

  chunk.step = static_cast<std::uint32_t>(track.origin);
  Pattern::Lane lane{.box = layout.BoxOf(chunk)};
  lane.stride[layout.order_dim] = track.stride * layout.chunk_shape[layout.order_dim];
  Pace pace = track.pace.pace();
  // This pace includes the readers' waits, so the next read may come much sooner once they end.
  pace.burst = std::min(pace.burst + pace.interval * (track.disorder + 1), PaceMeter::kMaxInterval);
  return Forecast{.pattern = {.lanes = {lane}},
                  .next = track.next,
                  .basis = Basis::kCrowd,
                  .evidence = track.next - 1,
                  .pace = pace,
                  .stragglers = track.disorder};
}

}  // namespace upwell
