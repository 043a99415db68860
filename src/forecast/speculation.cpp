#include "forecast/speculation.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr double kCreditPerReturn = 0.1;  // In chunks.
constexpr double kCreditPerRightGuess = 1.1;
constexpr std::int64_t kMaxCreditShareOfDisk = 8;
constexpr double kMarginOverVictims = 1.5;
constexpr double kMinExpectedVisits = 0.3;

// It searches for as long as it keeps finding, and otherwise at a small cost for each visit.
constexpr int kTriesPerVisit = 4;
constexpr int kTriesPerFind = 32;
constexpr int kMaxTries = 256;
// Once the disk has all that is popular, tries find nothing. So many in a row halve their rate.
constexpr int kFailuresPerHalving = 256;
constexpr int kMaxHalvings = 4;

}  // namespace

Speculation::Speculation(ChunkTable& chunks, const Popularity& popularity, ReaderStream::Owns owns,
                         std::int64_t disk_bytes, std::uint64_t seed)
    : chunks_(chunks),
      popularity_(popularity),
      owns_(std::move(owns)),
      max_credit_bytes_(disk_bytes / kMaxCreditShareOfDisk),
      random_(seed) {}

void Speculation::OnVisit(Chunk& chunk) {
  recent_.push_back(&chunk);
  if (++visits_ % (1U << (failures_ / kFailuresPerHalving)) == 0) {
    tries_ = std::min(tries_ + kTriesPerVisit, kMaxTries);
  }
  const double earned = std::exchange(chunk.speculative, false) ? kCreditPerRightGuess
                        : chunk.heat.visits.disk > 1            ? kCreditPerReturn
                                                                : 0;
  credit_bytes_ += static_cast<std::int64_t>(earned * chunk.layout()->chunk_bytes());
  credit_bytes_ = std::min(credit_bytes_, max_credit_bytes_);
}

void Speculation::OnDiskVictim(const Chunk& victim) {
  const double bar = popularity_.Faded(Tier::kDisk, bar_);
  bar_.visits.disk =
      static_cast<float>(bar + (popularity_.ExpectedVisits(Tier::kDisk, victim) - bar) / 16);
  bar_.as_of = popularity_.clock();
}

Ref<Chunk> Speculation::Guess() {
  --tries_;
  failures_ = std::min(failures_ + 1, kMaxHalvings * kFailuresPerHalving);
  const Chunk& of_tile = *recent_[random_() % recent_.size()];
  const Chunk& of_step = *recent_[random_() % recent_.size()];
  ChunkKey key = of_tile.key();
  key.step = of_step.key().step;
  if (key.array != of_step.key().array) return nullptr;
  const Chunk* known = chunks_.Find(key);
  if (known != nullptr && (known->cached() || known->speculative)) return nullptr;
  if (!owns_(*of_tile.layout(), key)) return nullptr;
  Ref<Chunk> chunk = chunks_.Get(key);
  const double bar = kMarginOverVictims * popularity_.Faded(Tier::kDisk, bar_) + kMinExpectedVisits;
  return popularity_.ExpectedVisits(Tier::kDisk, *chunk) > bar ? chunk : nullptr;
}

void Speculation::OnStarted(const Chunk& chunk) {
  failures_ = 0;
  credit_bytes_ -= chunk.layout()->chunk_bytes();
  tries_ = std::min(tries_ + kTriesPerFind, kMaxTries);
}

}  // namespace upwell
