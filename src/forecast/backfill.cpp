#include "forecast/backfill.h"

#include <algorithm>

namespace upwell {
namespace {

// Credit is counted in chunks. The density is the share of the chunks in play that were visited, so
// filling all the rest takes at most ten times what readers took. A run need not wait for that
// if, at its rate, it would read all its steps within the horizon.
constexpr double kCreditPerSurprise = 64;
constexpr double kLeastDensity = 0.1;
constexpr Duration kRunHorizon = 1min;
// Where surprises are rarer, the copies delay more first reads than they save, for a long while.
constexpr std::int64_t kMaxVisitsPerPaidSurprise = 32;
constexpr double kCreditPerRightGuess = 2;
constexpr std::int64_t kMaxCreditShareOfDisk = 8;

constexpr std::int64_t kLeastSurprises = 4;  // On an array, to show a range.
constexpr Duration kMaxPauseInRun = 4s;
constexpr std::int64_t kLeastRunSteps = 32;  // Surprises nearer together are the start of a sweep.
// On a popular tile, jobs also begin in quick succession. But most of their reads are foreseen.
constexpr std::int64_t kLeastBriskLength = 12;
constexpr std::int64_t kMaxVisitsPerSurprise = 16;
// Runs that are larger together would only displace each other, and what other readers need.
constexpr double kRunsShareOfCache = 0.75;
constexpr std::int64_t kMaxTiles = 4096;  // Then all are dropped, and found again.

// These bound the search through chunks that are there already.
constexpr int kTriesPerEvent = 64;
constexpr int kStepsPerTry = 32;
constexpr std::int64_t kRoomShareOfDisk =
    16;  // A disk has room once it is so far from its last limit.

}  // namespace

void Backfill::Steps::Include(std::int64_t step) {
  *this =
      count() == 0 ? Steps{step, step + 1} : Steps{std::min(low, step), std::max(high, step + 1)};
}

Backfill::Steps Backfill::Steps::Widened(std::int64_t surprises) const {
  const std::int64_t margin = count() / surprises;
  return {std::max<std::int64_t>(low - margin, 0),
          std::min<std::int64_t>(high + margin, UINT32_MAX)};
}

std::optional<std::int64_t> Backfill::Cursor::Next(Steps wanted) const {
  if (done.count() == 0) return wanted.high - 1;
  if (done.high < wanted.high) return done.high;
  if (done.low > wanted.low) return done.low - 1;
  return std::nullopt;
}

bool Backfill::Run::IsBrisk(MonotonicTime now) const {
  return now - last <= kMaxPauseInRun && steps.count() >= kLeastRunSteps &&
         length >= kLeastBriskLength && visits <= kMaxVisitsPerSurprise * length &&
         (last - began) / length <= kRunHorizon / steps.count();
}

Backfill::Backfill(ChunkTable& chunks, ReaderStream::Owns owns,
                   PerCache<std::int64_t> capacity_bytes)
    : chunks_(chunks), owns_(std::move(owns)), capacity_bytes_(capacity_bytes) {}

void Backfill::OnVisit(const Chunk& chunk, bool surprise, MonotonicTime now) {
  if (tile_count_ >= kMaxTiles) {
    arrays_.clear();
    tile_count_ = 0;
  }
  if (DiskHasRoom()) full_at_chunks_.reset();
  Array& array = arrays_[chunk.key().array];
  if (!array.layout) array.layout = chunk.layout();
  ++array.visits;
  const auto [entry, is_new] = array.tiles.try_emplace(TileOf(chunk.key()));
  tile_count_ += is_new ? 1 : 0;
  if (chunk.speculative) Earn(kCreditPerRightGuess, *array.layout);
  ++entry->second.run.visits;
  if (surprise) OnSurprise(array, entry->second, chunk, now);
}

// The chunks of one request come with one `now`, and count as one surprise.
void Backfill::OnSurprise(Array& array, Tile& tile, const Chunk& chunk, MonotonicTime now) {
  Run& run = tile.run;
  if (run.length > 0 && run.last == now) return;
  if (run.length == 0 || now - run.last > kMaxPauseInRun) run = {.began = now};
  const std::int64_t step = chunk.key().step;
  ++run.length;
  run.last = now;
  run.steps.Include(step);
  array.steps.Include(step);
  ++array.surprising_visits;
  if (std::exchange(array.last_surprise, now) != now) ++array.surprises;
  if (run.IsBrisk(now) && !chunk.In(Tier::kMemory)) {
    pressing_ = true;
    Earn(kCreditPerSurprise, *array.layout);
    return;
  }
  if (chunk.cached()) return;

  // What was copied has gone since, or was not in the archive then.
  const Steps done = tile.cursor.done;
  if (step >= done.low && step < done.high && !chunk.speculative) tile.cursor = {};
  const double density = static_cast<double>(array.visits) /
                         static_cast<double>(std::ssize(array.tiles) * array.steps.count());
  if (density >= kLeastDensity && array.surprises >= kLeastSurprises &&
      array.visits <= kMaxVisitsPerPaidSurprise * array.surprising_visits) {
    Earn(kCreditPerSurprise, *array.layout);
  }
}

void Backfill::Earn(double chunks, const Layout& layout) {
  credit_bytes_ += static_cast<std::int64_t>(chunks * static_cast<double>(layout.chunk_bytes()));
  credit_bytes_ = std::min(credit_bytes_, capacity_bytes_.disk / kMaxCreditShareOfDisk);
  tries_ = kTriesPerEvent;
}

// The cache's part of the disk also grows and shrinks, with the journal.
bool Backfill::DiskHasRoom() const {
  return !full_at_chunks_ || std::abs(std::ssize(chunks_.residents(Tier::kDisk)) -
                                      *full_at_chunks_) > *full_at_chunks_ / kRoomShareOfDisk;
}

bool Backfill::ready() const {
  return credit_bytes_ > 0 && tries_ > 0 && (pressing_ || DiskHasRoom());
}

std::optional<SpareCopy> Backfill::Guess(MonotonicTime now) {
  const std::optional<Column> column = NextColumn(now);
  pressing_ = column && column->in_run;
  tries_ = column ? tries_ - 1 : 0;
  for (int i = 0; column && i < kStepsPerTry; ++i) {
    const std::optional<std::int64_t> step = column->cursor->Next(column->wanted);
    if (!step) break;
    column->cursor->done.Include(*step);
    ChunkKey key = column->tile;
    key.step = static_cast<std::uint32_t>(*step);
    const Chunk* known = chunks_.Find(key);
    if (known != nullptr && known->NeedsNoCopy(column->to)) continue;
    const auto& layout = column->array->layout;
    if (owns_(*layout, key))
      return SpareCopy{chunks_.Get(key, layout), column->to,
                       column->to == Tier::kMemory ? 1.0 : 0.0};
  }
  return std::nullopt;
}

// Of those in a run, or else of all, the one that has got least far.
std::optional<Backfill::Column> Backfill::NextColumn(MonotonicTime now) {
  std::optional<Column> of_runs;
  std::optional<Column> of_arrays;
  const auto consider = [](std::optional<Column>& best, const Column& column) {
    const auto progress = [](const Column& c) { return c.wanted.high - *c.cursor->Next(c.wanted); };
    if (column.cursor->Next(column.wanted) && (!best || progress(column) < progress(*best)))
      best = column;
  };
  const bool has_room = DiskHasRoom();
  double run_bytes = 0;
  for (auto& [id, array] : arrays_) {
    for (auto& [key, tile] : array.tiles) {
      Run& run = tile.run;
      if (now - run.last <= kMaxPauseInRun)
        run_bytes += static_cast<double>(run.steps.count()) *
                     static_cast<double>(array.layout->chunk_bytes());
      if (run.IsBrisk(now)) {
        consider(of_runs,
                 {&array, key, &run.cursor, run.steps.Widened(run.length), true, Tier::kMemory});
      }
      if (array.surprises >= kLeastSurprises)
        consider(of_arrays, {&array, key, &tile.cursor, array.steps.Widened(array.surprises)});
    }
  }
  const auto runs_fit = [&](Tier cache) {
    return run_bytes <= kRunsShareOfCache * static_cast<double>(capacity_bytes_[cache]);
  };
  if (of_runs && !runs_fit(Tier::kMemory)) of_runs->to = Tier::kDisk;
  if (of_runs && (runs_fit(Tier::kDisk) || has_room)) return of_runs;
  return has_room ? of_arrays : std::nullopt;
}

void Backfill::OnStarted(const Chunk& chunk) {
  credit_bytes_ -= chunk.layout()->chunk_bytes();
  tries_ = kTriesPerEvent;
}

}  // namespace upwell
