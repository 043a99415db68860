#include "forecast/popularity.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace upwell {
namespace {

// A count halves while readers visit this many times a cache's capacity.
constexpr double kHalfLife = 8;
// A visit lasts while they visit this share of memory.
constexpr double kVisitLength = 1.0 / 16;
constexpr double kOwnWeight = 0.25;
constexpr double kMissedVisits = 3;
constexpr double kSamplesInMean = 32;
// A longer pause between visits is idleness, which says nothing about any one chunk.
constexpr Duration kMaxPause = 1s;

float HalvingsPerByte(std::int64_t capacity_bytes) {
  return static_cast<float>(1 / (kHalfLife * std::max<std::int64_t>(capacity_bytes, 1)));
}

}  // namespace

Popularity::Popularity(PerCache<std::int64_t> capacity_bytes)
    : halvings_per_byte_{HalvingsPerByte(capacity_bytes.memory),
                         HalvingsPerByte(capacity_bytes.disk)},
      visit_length_bytes_(static_cast<std::int64_t>(capacity_bytes.memory * kVisitLength)) {}

bool Popularity::OnRead(Chunk& chunk, bool foreseen, bool looping, Rank rank, MonotonicTime now) {
  if (chunk.visited() && clock_ - chunk.heat.as_of < visit_length_bytes_) return false;
  if (!foreseen && chunk.In(Tier::kDisk)) Blend(returned_visits_, chunk);
  const std::int64_t bytes = chunk.layout()->chunk_bytes();
  const Duration pause = std::min(now - last_visit_.value_or(now), kMaxPause);
  last_visit_ = now;
  clock_ += bytes;
  for (const Tier cache : kCaches) {
    memory_seconds_[cache] *= std::exp2(-halvings_per_byte_[cache] * bytes);
    memory_seconds_[cache] += Seconds(pause);
    if (chunk.visits_to_prove[cache] > 0) --chunk.visits_to_prove[cache];
  }
  if (looping) return false;
  for (Heat* heat : {&chunk.heat, &chunk.tile->heat, &chunk.step->heat, &chunk.tile->array->heat}) {
    Add(*heat, WeightOf(rank));
  }
  return true;
}

// The visit that brought a chunk into the cache does not count. So a scan displaces nothing, and a
// loop that nobody recognised keeps part of its chunks instead of none.
double Popularity::ExpectedVisits(Tier cache, const Chunk& chunk) const {
  Heat own = chunk.heat;
  if (chunk.visits_to_prove[cache] > 0) own.visits[cache] = std::max(own.visits[cache] - 1, 0.0F);
  const double of_peers = Faded(cache, chunk.tile->heat) * Faded(cache, chunk.step->heat) /
                          (Faded(cache, chunk.tile->array->heat) + 1);
  const double visits = kOwnWeight * Faded(cache, own) + (1 - kOwnWeight) * of_peers;

  // A step that is silent for longer than its count makes likely has gone out of fashion.
  const Heat& step = chunk.step->heat;
  const double missed =
      step.visits[cache] * std::numbers::ln2 * halvings_per_byte_[cache] * (clock_ - step.as_of);
  return missed > kMissedVisits ? visits * kMissedVisits / missed : visits;
}

void Popularity::Blend(double& mean_visits, const Chunk& chunk) const {
  if (chunk.visited())
    mean_visits += (Faded(Tier::kDisk, chunk.heat) - mean_visits) / kSamplesInMean;
}

double Popularity::Faded(Tier cache, const Heat& heat) const {
  return heat.visits[cache] * std::exp2(halvings_per_byte_[cache] * (heat.as_of - clock_));
}

void Popularity::Add(Heat& heat, double visits) const {
  for (const Tier cache : kCaches)
    heat.visits[cache] = static_cast<float>(Faded(cache, heat) + visits);
  heat.as_of = clock_;
}

}  // namespace upwell
