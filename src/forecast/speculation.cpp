#include "forecast/speculation.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr double kLeastExpectedVisits = 0.3;
// Readers who return show that readers resemble each other, so each return earns some tries.
constexpr int kTriesPerReturn = 2;

}  // namespace

void Speculation::OnVisit(Chunk& chunk) {
  recent_.push_back(&chunk);
  if (chunk.heat.visits.disk > 1)
    tries_ = std::min<int>(tries_ + kTriesPerReturn, kRecentVisits / 16);
}

void Speculation::OnDiskVictim(const Chunk& victim) {
  const double bar = popularity_.Faded(Tier::kDisk, bar_);
  bar_.visits.disk =
      static_cast<float>(bar + (popularity_.ExpectedVisits(Tier::kDisk, victim) - bar) / 16);
  bar_.as_of = popularity_.clock();
}

Ref<Chunk> Speculation::Guess() {
  while (tries_ > 0) {
    --tries_;
    const Chunk& of_tile = *recent_[random_() % recent_.size()];
    const Chunk& of_step = *recent_[random_() % recent_.size()];
    ChunkKey key = of_tile.key();
    key.step = of_step.key().step;
    if (key.array != of_step.key().array) continue;
    const Chunk* known = chunks_.Find(key);
    if (known != nullptr && (known->cached() || known->loading || known->speculative)) continue;
    if (!owns_(*of_tile.layout(), key)) continue;
    Ref<Chunk> chunk = chunks_.Get(key);
    const double bar = popularity_.Faded(Tier::kDisk, bar_) + kLeastExpectedVisits;
    if (popularity_.ExpectedVisits(Tier::kDisk, *chunk) > bar) return chunk;
  }
  return nullptr;
}

}  // namespace upwell
