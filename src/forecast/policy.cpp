#include "forecast/policy.h"

#include <random>

#include "forecast/backfill.h"
#include "forecast/crowds.h"
#include "forecast/jumps.h"
#include "forecast/speculation.h"
#include "forecast/streams.h"

namespace upwell {
namespace {

// With 16, a loop over 1.2 times memory loads 1.31 times the least possible; with 48, 1.17 times.
constexpr std::size_t kVictimSamples = 48;
constexpr int kVictimMemory = 16;
constexpr double kHeldShare = 1.0 / 3;
// For a chunk just read by a reader whose plans are unknown, or just loaded for one that may leave.
constexpr float kOddsOfReturn = 0.15;

}  // namespace

struct Policy::State {
  explicit State(const Options& options)
      : off(options.prefetch == "off"),
        eager(options.prefetch == "eager"),
        popularity({options.memory_bytes, options.disk_bytes}),
        queue(chunks, {options.memory_bytes, options.disk_bytes}, eager ? 1 : kHeldShare),
        streams(chunks, options.owns, options.memory_bytes, eager),
        crowds(options.owns),
        jumps(chunks, options.owns),
        backfill(chunks, options.owns, {options.memory_bytes, options.disk_bytes}),
        speculation(chunks, popularity, options.owns, options.disk_bytes, options.seed),
        random(options.seed) {}

  bool lru() const { return off || eager; }

  // What keeping the chunk is worth: the reads of it to expect each second. It stops adding up once
  // that comes to `enough`, and takes the cheapest terms first.
  double Worth(Tier cache, const Chunk& chunk, MonotonicTime now, double enough) const {
    const double age = Seconds(now - chunk.touched + 1us);
    if (lru()) return 1 / age;
    double unforeseen = chunk.odds / age;
    if (unforeseen >= enough) return unforeseen;
    unforeseen += popularity.ExpectedVisits(cache, chunk) / popularity.MemorySeconds(cache);
    if (unforeseen >= enough) return unforeseen;
    return std::max(unforeseen, ReaderStream::ReadsPerSecond(chunk, now, enough));
  }

  MonotonicTime NextSpareCopy() const {
    return jumps.ready() || backfill.ready() || speculation.ready() ? queue.NextSpareStart()
                                                                    : kNever;
  }

  // Copies for readers who are at work now go first, since they pay back at once.
  void TrySpareCopy(MonotonicTime now, std::vector<Prefetch>& plan) {
    const auto start = [&](const std::optional<SpareCopy>& copy) {
      if (!copy || !queue.StartSpare(copy->chunk, copy->to, now, plan)) return false;
      Chunk& chunk = *copy->chunk;
      if (copy->chance > 0) std::tie(chunk.odds, chunk.touched) = std::pair(copy->chance, now);
      chunk.speculative = true;
      chunks.Remember(copy->chunk);
      return true;
    };
    if (jumps.ready()) {
      start(jumps.Guess(victims_worth, now));
    } else if (backfill.ready()) {
      if (const auto copy = backfill.Guess(now); start(copy)) backfill.OnStarted(*copy->chunk);
    } else if (const Ref<Chunk> chunk = speculation.Guess(); chunk && start(SpareCopy{chunk})) {
      speculation.OnStarted(*chunk);
    }
  }

  const bool off;
  const bool eager;
  ChunkTable chunks;
  Popularity popularity;
  LoadQueue queue;
  Streams streams;
  Crowds crowds;
  Jumps jumps;
  Backfill backfill;
  Speculation speculation;
  std::mt19937_64 random;
  PerCache<double> victims_worth;  // The mean of late.
};

Policy::Policy(Options options) : state_(std::make_unique<State>(options)) {}
Policy::~Policy() = default;

void Policy::OnHint(const std::shared_ptr<const Layout>& layout, ReaderId reader,
                    std::string_view hint, MonotonicTime now) {
  State& s = *state_;
  if (s.off) return;
  const StreamId id{layout->array, Raw(reader)};
  if (std::optional<Forecast> forecast = DecodeHint(hint, layout->rank)) {
    s.streams.Follow(id, layout, std::move(*forecast), reader, now);
  } else {
    s.streams.Forget(id);
  }
}

void Policy::OnRead(const std::shared_ptr<const Layout>& layout, const ChunkKey& key,
                    ReaderId reader, MonotonicTime now) {
  State& s = *state_;
  const Ref<Chunk> chunk = s.chunks.Get(key, layout);
  if (!s.lru()) {
    const ReaderStream* stream = s.streams.Find({key.array, Raw(reader)});
    const bool foreseen = stream != nullptr && stream->foresaw();
    // The later requests of one large read would pass for a fast sweep, and overshoot its end.
    const bool later_request = stream != nullptr && stream->heard() < now;
    chunk->odds = foreseen ? 0 : kOddsOfReturn;
    if (std::exchange(chunk->fresh, false)) chunk->tile->unread_steps = 0;
    if (s.popularity.OnRead(*chunk, foreseen && stream->looping(), now)) {
      const bool surprise = !foreseen && !later_request;
      const bool promised = stream != nullptr && stream->forecast().basis == Basis::kDeclared;
      if (surprise) s.jumps.OnSurprise(*chunk, now);
      s.backfill.OnVisit(*chunk, surprise && (promised || !chunk->claimed()), now);
      s.speculation.OnVisit(*chunk);
    }
    if (auto sweep =
            later_request ? std::nullopt : s.crowds.OnRead(*layout, key, reader, foreseen, now)) {
      s.streams.Follow({key.array, sweep->number, true}, layout, std::move(sweep->forecast), reader,
                       now);
    }
  }
  chunk->touched = now;
  for (const Tier cache : kCaches) s.chunks.SetHeld(cache, *chunk, false);
  s.chunks.Remember(chunk);
}

// A new step is expected to be read, until several in a row of its tile have not been.
void Policy::OnWritten(const std::shared_ptr<const Layout>& layout, const ChunkKey& key,
                       MonotonicTime now) {
  const Ref<Chunk> chunk = state_->chunks.Get(key, layout);
  ChunkGroup& tile = *chunk->tile;
  if (std::exchange(tile.written_step, key.step) != key.step) ++tile.unread_steps;
  const auto unread = static_cast<float>(std::max<std::uint32_t>(tile.unread_steps, 1));
  chunk->odds = 1 / (unread * unread);
  chunk->touched = now;
  if (!std::exchange(chunk->fresh, true)) state_->chunks.Remember(chunk);
}

void Policy::OnStored(const ChunkKey& key, Tier tier, MonotonicTime now) {
  State& s = *state_;
  const Ref<Chunk> chunk = s.chunks.Get(key);
  if (chunk->held[tier]) chunk->odds = std::max(chunk->odds, kOddsOfReturn);
  if (chunk->held[tier] || s.lru()) chunk->touched = now;
  s.chunks.Insert(tier, chunk);
}

void Policy::OnDropped(const ChunkKey& key, Tier tier) {
  if (Chunk* chunk = state_->chunks.Find(key)) state_->chunks.Remove(tier, chunk);
}

std::optional<ChunkKey> Policy::Victim(Tier tier, MonotonicTime now) {
  State& s = *state_;
  const std::span<const Ref<Chunk>> residents = s.chunks.residents(tier);
  if (residents.empty()) return {};
  // Drawing them all first lets their cache misses overlap.
  absl::InlinedVector<const Chunk*, kVictimSamples> candidates;
  const bool all = residents.size() <= kVictimSamples;
  for (std::size_t i = 0; i < std::min(residents.size(), kVictimSamples); ++i) {
    candidates.push_back(residents[all ? i : s.random() % residents.size()].get());
    __builtin_prefetch(&candidates.back()->odds);
    __builtin_prefetch(&candidates.back()->visits_to_prove);
  }
  const Chunk* victim = nullptr;
  double least = std::numeric_limits<double>::infinity();
  for (const Chunk* chunk : candidates) {
    const double worth = s.Worth(tier, *chunk, now, least);
    if (victim == nullptr || worth < least) std::tie(victim, least) = std::pair(chunk, worth);
  }
  s.victims_worth[tier] += (least - s.victims_worth[tier]) / kVictimMemory;
  if (tier == Tier::kDisk) {
    s.backfill.OnDiskFull();
    s.speculation.OnDiskVictim(*victim);
  }
  return victim->key();
}

std::vector<Prefetch> Policy::Plan(MonotonicTime now) {
  State& s = *state_;
  std::vector<Prefetch> plan;
  s.streams.Advance(s.queue, now);
  s.queue.Start(now, plan);
  while (s.NextSpareCopy() <= now) s.TrySpareCopy(now, plan);
  return plan;
}

MonotonicTime Policy::NextPlan() const {
  const State& s = *state_;
  return std::min({s.streams.NextAdvance(), s.queue.NextStart(), s.NextSpareCopy()});
}

bool Policy::MayLoadForGuess(const ChunkKey& key) const {
  const Chunk* chunk = state_->chunks.Find(key);
  return (chunk != nullptr && chunk->cached()) || state_->queue.IsLoading(key) ||
         state_->queue.gauge().can_spare();
}

void Policy::OnPrefetched(const ChunkKey& key, std::optional<Tier> from, MonotonicTime now) {
  state_->queue.OnEnded(key, from, now);
}

void Policy::OnArchiveRead(std::int64_t bytes, Duration took, MonotonicTime now, bool sequel) {
  state_->queue.OnArchiveRead(bytes, took, now, sequel);
}

std::vector<std::string> Policy::Sweeps(const SpecOf& spec_of) const {
  return state_->streams.Describe(spec_of);
}

}  // namespace upwell
