#include "client/ahead/ahead_commons.h"

#include "base/ids.h"

namespace upwell {
namespace {

// A reader makes its first two guesses only once, so they may often be wrong and still waste
// little.
constexpr float kLeastOpeningChance = 0.3F;
constexpr float kLeastChance = 0.6F;
constexpr float kMemory = 15.0F / 16;

}  // namespace

void AheadBudget::State::Forget(const void* asker) {
  if (const auto wish = wish_of.extract(asker)) wishes.erase(wish.mapped());
}

bool AheadBudget::Take(const void* asker, std::int64_t bytes, MonotonicTime needed,
                       std::int64_t limit_bytes) {
  return state_.With([&](State& state) {
    state.Forget(asker);
    // Thousands may wait, but then the room runs out after a few.
    std::int64_t room_bytes = limit_bytes - state.held_bytes;
    for (const auto& [when, wished_bytes] : state.wishes) {
      if (when >= needed || room_bytes < bytes) break;
      room_bytes -= wished_bytes;
    }
    const bool fits = bytes <= room_bytes;
    if (fits) {
      state.held_bytes += bytes;
    } else {
      state.wish_of[asker] = state.wishes.emplace(needed, bytes);
    }
    return fits;
  });
}

void AheadBudget::StopWaiting(const void* asker) {
  state_.With([&](State& state) { state.Forget(asker); });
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
