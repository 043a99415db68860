#include "forecast/jumps.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace upwell {
namespace {

constexpr Duration kHorizon = 4s;  // A later surprise does not count as following.
constexpr std::size_t kSurprisesPerTile = 8;
constexpr std::size_t kMaxTiles = 4096;       // Then all are forgotten.
constexpr std::size_t kMaxOffers = 1024;      // Then the least likely is dropped.
constexpr double kRememberedSurprises = 512;  // Past this many of a kind, its counts are halved.
// The disk takes only what the archive has to spare, and a copy there saves a whole latency. One in
// memory saves little more.
constexpr PerCache<double> kLeastChance{.memory = 1.0 / 8, .disk = 1.0 / 256};
// Fewer followers than this, in all bands together, may be coincidences. Those are likelier on a
// busy tile, so the share rises with the kind.
constexpr double kLeastFollowers = 2;
constexpr std::array kLeastFollowersPerSurprise{1.0 / 16, 1.0 / 8, 1.0 / 4, 1.0 / 3};
constexpr double kPriorSurprises = 4;  // The weight of what it believes before it has counted.

}  // namespace

// A kind that has few surprises of its own is taken to be like the others.
Jumps::Record Jumps::Estimate(int kind) const {
  double all = kPriorSurprises;
  for (const Record& record : records_) all += record.surprises;
  Record estimate = records_.at(kind);
  estimate.surprises += kPriorSurprises;
  for (const Record& record : records_) {
    for (int band = 0; band < 2 * kBandsEachWay; ++band)
      estimate.followers[band] += record.followers[band] * kPriorSurprises / all;
  }
  return estimate;
}

void Jumps::OnSurprise(const Chunk& chunk, MonotonicTime now) {
  if (tiles_.size() >= kMaxTiles) tiles_.clear();
  std::vector<Surprise>& recent = tiles_[TileOf(chunk.key())];
  std::erase_if(recent, [&](const Surprise& old) { return now - old.at > kHorizon; });
  const std::int64_t step = chunk.key().step;
  Learn(recent, step, now);
  if (!recent.empty() && recent.back().at == now) {
    recent.back().low = std::min(recent.back().low, step);
    recent.back().high = std::max(recent.back().high, step);
    return;
  }
  const int kind = std::min<int>(std::bit_width(recent.size()), kKinds - 1);
  if (recent.size() == kSurprisesPerTile) recent.erase(recent.begin());
  recent.push_back({step, step, now, kind});
  Record& record = records_[kind];
  OfferAround(chunk, kind, now);
  if (++record.surprises < kRememberedSurprises) return;
  record.surprises /= 2;
  for (double& followers : record.followers) followers /= 2;
}

// A surprise is taken to follow the nearest earlier one, which keeps apart the jobs on one tile.
void Jumps::Learn(std::span<const Surprise> earlier, std::int64_t step, MonotonicTime now) {
  const Surprise* nearest = nullptr;
  std::int64_t jump = (std::int64_t{1} << (kBandsEachWay - 1)) + 1;
  for (const Surprise& other : earlier) {
    const std::int64_t from_other = step - std::clamp(step, other.low, other.high);
    if (other.at == now || std::abs(from_other) >= std::abs(jump)) continue;
    nearest = &other;
    jump = from_other;
  }
  if (nearest == nullptr || jump == 0) return;
  const int power = std::bit_width(static_cast<std::uint64_t>(std::abs(jump) - 1));
  ++records_[nearest->kind].followers[power + (jump < 0 ? kBandsEachWay : 0)];
}

void Jumps::OfferAround(const Chunk& chunk, int kind, MonotonicTime now) {
  const Record record = Estimate(kind);
  const double followers = std::reduce(record.followers.begin(), record.followers.end());
  if (followers < std::max(kLeastFollowers, kLeastFollowersPerSurprise.at(kind) * record.surprises))
    return;
  for (int band = 0; band < 2 * kBandsEachWay; ++band) {
    const std::int64_t farthest = 1 << (band % kBandsEachWay);
    const std::int64_t count = farthest - farthest / 2;
    const double chance = record.followers[band] / record.surprises / static_cast<double>(count);
    if (chance < kLeastChance.disk) continue;
    const std::int64_t direction = band < kBandsEachWay ? 1 : -1;
    offers_.insert({.chance = chance,
                    .serial = ++serial_,
                    .tile = chunk.tile,
                    .next = chunk.key().step + direction * (farthest / 2 + 1),
                    .direction = direction,
                    .count = count,
                    .expiry = now + kHorizon});
    if (offers_.size() > kMaxOffers) offers_.erase(std::prev(offers_.end()));
  }
}

std::optional<SpareCopy> Jumps::Guess(PerCache<double> displaced_reads_per_s, MonotonicTime now) {
  auto first = offers_.extract(offers_.begin());
  Steps& steps = first.value();
  const auto earns = [&](Tier cache) {
    return steps.chance >=
           std::max(kLeastChance[cache], displaced_reads_per_s[cache] * Seconds(kHorizon));
  };
  const Tier to = earns(Tier::kMemory) ? Tier::kMemory : Tier::kDisk;
  if (now > steps.expiry || !earns(to)) return std::nullopt;
  const auto& layout = steps.tile->array->layout;
  for (ChunkKey key = steps.tile->key(); steps.count > 0 && steps.next >= 0;) {
    key.step = static_cast<std::uint32_t>(steps.next);
    steps.next += steps.direction;
    --steps.count;
    const Chunk* known = chunks_.Find(key);
    if ((known != nullptr && known->NeedsNoCopy(to)) || !owns_(*layout, key)) continue;
    const SpareCopy copy{chunks_.Get(key, layout), to, steps.chance};
    offers_.insert(std::move(first));
    return copy;
  }
  return std::nullopt;
}

}  // namespace upwell
