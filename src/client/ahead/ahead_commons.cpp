#include "client/ahead/ahead_commons.h"

#include "base/check.h"
#include "base/ids.h"

namespace upwell {
namespace {

// A reader makes its first two guesses only once, so they may often be wrong and still waste
// little.
constexpr float kLeastOpeningChance = 0.3F;
constexpr float kLeastChance = 0.6F;
constexpr float kMemory = 15.0F / 16;

}  // namespace

void AheadBudget::State::Withdraw(const void* asker) {
  if (const auto wish = wish_of.extract(asker)) wishes.erase(wish.mapped());
  offers.erase(asker);
}

bool AheadBudget::Take(const void* asker, std::int64_t bytes, MonotonicTime needed,
                       std::int64_t limit_bytes) {
  decltype(State::offers) offers;
  const bool taken = state_.With([&](State& state) {
    state.Withdraw(asker);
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
      offers.swap(state.offers);
    }
    return fits;
  });
  for (const auto& [owner, give_up] : offers) give_up();
  return taken;
}

bool AheadBudget::TakeSpare(std::int64_t bytes, std::int64_t limit_bytes) {
  return state_.With([&](State& state) {
    const bool fits = state.wishes.empty() && state.held_bytes + bytes <= limit_bytes / 2;
    if (fits) state.held_bytes += bytes;
    return fits;
  });
}

void AheadBudget::Offer(const void* asker, std::function<void()> give_up) {
  const bool wanted = state_.With([&](State& state) {
    if (state.wishes.empty()) state.offers[asker] = give_up;
    return !state.wishes.empty();
  });
  if (wanted) give_up();
}

void AheadBudget::Withdraw(const void* asker) {
  state_.With([&](State& state) { state.Withdraw(asker); });
}

void AheadBudget::GiveBack(std::int64_t bytes) {
  const std::int64_t left = state_.With([&](State& state) { return state.held_bytes -= bytes; });
  UPWELL_CHECK(left >= 0, "read-ahead gave back {} bytes more than it took", -left);
}

GuessRecord::Evidence GuessRecord::EvidenceOf(std::int64_t reads, std::int64_t hits_in_a_row) {
  if (hits_in_a_row > 2) return Evidence::kSure;
  if (hits_in_a_row > 0) return hits_in_a_row == 1 ? Evidence::kOneHit : Evidence::kTwoHits;
  if (reads > 2) return Evidence::kMiss;
  return reads == 2 ? Evidence::kTwoReads : Evidence::kOneRead;
}

bool GuessRecord::WorthFetching(Evidence evidence) const {
  if (evidence == Evidence::kSure) return true;
  const Tally tally = tallies_.With([&](const auto& tallies) { return tallies.at(Raw(evidence)); });
  return tally.right >=
         tally.all * (evidence < Evidence::kMiss ? kLeastOpeningChance : kLeastChance);
}

void GuessRecord::Score(Evidence evidence, bool right) {
  if (evidence == Evidence::kSure) return;
  tallies_.With([&](auto& tallies) {
    Tally& tally = tallies.at(Raw(evidence));
    tally = {tally.right * kMemory + (right ? 1.0F : 0.0F), tally.all * kMemory + 1};
  });
}

}  // namespace upwell
