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
constexpr double kCreditPerRightGuess = 2;
constexpr std::int64_t kMaxCreditShareOfDisk = 8;

constexpr std::int64_t kLeastSurprises = 4;  // On an array, or in a run, to show a range.
constexpr Duration kMaxPauseInRun = 4s;
constexpr std::int64_t kMaxTiles = 4096;  // Then all are dropped, and found again.

// These bound the search through chunks that are there already.
constexpr int kTriesPerEvent = 64;
constexpr int kStepsPerTry = 32;
constexpr std::int64_t kRoomShareOfDisk =
    16;  // A disk that was full has room once so much is free.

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

Backfill::Backfill(ChunkTable& chunks, ReaderStream::Owns owns, std::int64_t disk_bytes)
    : chunks_(chunks),
      owns_(std::move(owns)),
      max_credit_bytes_(disk_bytes / kMaxCreditShareOfDisk) {}

void Backfill::OnVisit(const Chunk& chunk, bool surprise, MonotonicTime now) {
  if (tile_count_ >= kMaxTiles) {
    arrays_.clear();
    tile_count_ = 0;
  }
  Array& array = arrays_[chunk.key().array];
  if (!array.layout) array.layout = chunk.layout();
  ++array.visits;
  const auto [entry, is_new] = array.tiles.try_emplace(TileOf(chunk.key()));
  tile_count_ += is_new ? 1 : 0;
  if (chunk.speculative) Earn(kCreditPerRightGuess, *array.layout);
  if (surprise) OnSurprise(array, entry->second, chunk, now);
}

// The chunks of one request come with one `now`, and count as one surprise.
void Backfill::OnSurprise(Array& array, Tile& tile, const Chunk& chunk, MonotonicTime now) {
  const Duration pause = now - std::exchange(tile.last_surprise, now);
  if (pause == Duration{}) return;
  const std::int64_t step = chunk.key().step;
  if (pause > kMaxPauseInRun || tile.run_length == 0) {
    tile.run_began = now;
    tile.of_run = {};
    tile.run_steps = {};
    tile.run_length = 0;
  }
  ++tile.run_length;
  tile.run_steps.Include(step);
  array.steps.Include(step);
  if (std::exchange(array.last_surprise, now) != now) ++array.surprises;
  pressing_ = pressing_ || tile.run_length >= kLeastSurprises;
  if (chunk.cached()) return;

  // What was copied has gone since, or was not in the archive then.
  if (const Steps done = tile.of_array.done;
      step >= done.low && step < done.high && !chunk.speculative) {
    tile.of_array = {};
  }
  const double density = static_cast<double>(array.visits) /
                         static_cast<double>(std::ssize(array.tiles) * array.steps.count());
  const bool brisk_run =
      tile.run_length >= kLeastSurprises &&
      (now - tile.run_began) / tile.run_length <= kRunHorizon / tile.run_steps.count();
  if (brisk_run || (density >= kLeastDensity && array.surprises >= kLeastSurprises)) {
    Earn(kCreditPerSurprise, *array.layout);
  }
}

void Backfill::Earn(double chunks, const Layout& layout) {
  credit_bytes_ += static_cast<std::int64_t>(chunks * static_cast<double>(layout.chunk_bytes()));
  credit_bytes_ = std::min(credit_bytes_, max_credit_bytes_);
  tries_ = kTriesPerEvent;
}

bool Backfill::ready() const {
  return credit_bytes_ > 0 && tries_ > 0 &&
         std::ssize(chunks_.residents(Tier::kDisk)) <
             full_at_chunks_ - full_at_chunks_ / kRoomShareOfDisk;
}

Ref<Chunk> Backfill::Guess(MonotonicTime now) {
  const std::optional<Column> column = NextColumn(now);
  // Its caller chose the moment for a pressing copy, which is too soon for any other.
  if (std::exchange(pressing_, column && column->in_run) && !pressing_) return nullptr;
  tries_ = column ? tries_ - 1 : 0;
  for (int i = 0; column && i < kStepsPerTry; ++i) {
    const std::optional<std::int64_t> step = column->cursor->Next(column->wanted);
    if (!step) break;
    column->cursor->done.Include(*step);
    ChunkKey key = column->tile;
    key.step = static_cast<std::uint32_t>(*step);
    // A chunk that is known and not cached is on its way, unwritten, or not yet archived.
    const Chunk* known = chunks_.Find(key);
    if (known != nullptr && (known->cached() || known->fresh || known->speculative)) continue;
    if (owns_(*column->array->layout, key)) return chunks_.Get(key, column->array->layout);
  }
  return nullptr;
}

// Of those in a run, or else of all, the one that has got least far.
std::optional<Backfill::Column> Backfill::NextColumn(MonotonicTime now) {
  std::optional<Column> best;
  std::pair<bool, std::int64_t> best_rank{false, INT64_MIN};
  const auto consider = [&](const Column& column) {
    const std::optional<std::int64_t> step = column.cursor->Next(column.wanted);
    if (!step) return;
    const std::pair rank(column.in_run, *step - column.wanted.high);
    if (rank > best_rank) std::tie(best, best_rank) = std::pair(column, rank);
  };
  for (auto& [id, array] : arrays_) {
    if (array.surprises < kLeastSurprises) continue;
    const Steps of_array = array.steps.Widened(array.surprises);
    for (auto& [key, tile] : array.tiles) {
      if (tile.run_length >= kLeastSurprises && now - tile.last_surprise <= kMaxPauseInRun) {
        consider({&array, key, &tile.of_run, tile.run_steps.Widened(tile.run_length), true});
      }
      consider({&array, key, &tile.of_array, of_array, false});
    }
  }
  return best;
}

void Backfill::OnStarted(Chunk& chunk) {
  chunk.speculative = true;
  chunks_.Remember(&chunk);
  credit_bytes_ -= chunk.layout()->chunk_bytes();
  tries_ = kTriesPerEvent;
}

}  // namespace upwell
