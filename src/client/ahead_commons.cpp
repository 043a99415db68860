#include "client/ahead_commons.h"

#include "base/ids.h"

namespace upwell {
namespace {

// A reader makes its first two guesses only once, so they may often be wrong and still waste
// little.
constexpr float kLeastOpeningChance = 0.3F;
constexpr float kLeastChance = 0.6F;
constexpr float kMemory = 15.0F / 16;

}  // namespace

bool AheadBudget::Take(const void* asker, std::int64_t bytes, MonotonicTime needed,
                       std::int64_t limit_bytes) {
  return state_.With([&](State& state) {
    state.wishes.erase(asker);
    std::int64_t spoken_for = state.held_bytes;
    for (const auto& [other, wish] : state.wishes)
      spoken_for += wish.needed < needed ? wish.bytes : 0;
    const bool fits = bytes <= limit_bytes - spoken_for;
    if (fits) {
      state.held_bytes += bytes;
    } else {
      state.wishes[asker] = {bytes, needed};
    }
    return fits;
  });
}

void AheadBudget::StopWaiting(const void* asker) {
  state_.With([&](State& state) { state.wishes.erase(asker); });
}

void AheadBudget::GiveBack(std::int64_t bytes) {
  state_.With([&](State& state) { state.held_bytes -= bytes; });
}

GuessRecord::Footing GuessRecord::FootingOf(std::int64_t reads, std::int64_t hits_in_a_row) {
  if (hits_in_a_row > 2) return Footing::kSure;
  if (hits_in_a_row > 0) return hits_in_a_row == 1 ? Footing::kOneHit : Footing::kTwoHits;
  if (reads > 2) return Footing::kMiss;
  return reads == 2 ? Footing::kTwoReads : Footing::kOneRead;
}

bool GuessRecord::WorthFetching(Footing footing) const {
  if (footing == Footing::kSure) return true;
  const Tally tally = tallies_.With([&](const auto& tallies) { return tallies.at(Raw(footing)); });
  return tally.right >= tally.all * (footing < Footing::kMiss ? kLeastOpeningChance : kLeastChance);
}

void GuessRecord::Score(Footing footing, bool right) {
  if (footing == Footing::kSure) return;
  tallies_.With([&](auto& tallies) {
    Tally& tally = tallies.at(Raw(footing));
    tally = {tally.right * kMemory + (right ? 1.0F : 0.0F), tally.all * kMemory + 1};
  });
}

}  // namespace upwell
