#include "placement/partners.h"

#include <algorithm>
#include <climits>
#include <optional>
#include <tuple>

namespace upwell {

Partners::Partners(const Spacing& spacing, Shared shared)
    : spacing_(spacing),
      shared_(std::move(shared)),
      least_clash_(spacing.machines().size(), INT_MAX),
      of_(spacing.machines().size()) {
  for (std::size_t a = 0; a < of_.size(); ++a) {
    for (std::size_t b = 0; b < of_.size() && least_clash_[a] > 0; ++b)
      least_clash_[a] = std::min(least_clash_[a], Clash(a, b));
  }
  std::multimap<int, Shared::key_type, std::greater<>> by_shards;
  for (const auto& [pair, shards] : shared_) by_shards.emplace(shards, pair);
  for (const auto& [shards, pair] : by_shards) {
    const auto [a, b] = pair;
    if (std::max(of_[a].size(), of_[b].size()) < kPartners && MayJoin(a, b)) Join(a, b);
  }
  // Each step adds a pair or evens the counts out, so this ends.
  for (bool changed = true; std::exchange(changed, false);) {
    for (std::size_t machine = 0; machine < of_.size(); ++machine)
      changed |= of_[machine].size() < kPartners && (TakeFreeOne(machine) || TakeAnothers(machine));
  }
}

int Partners::Clash(std::size_t a, std::size_t b) const {
  return spacing_.Clash({&spacing_.machines()[a], 1}, spacing_.machines()[b]);
}

bool Partners::MayJoin(std::size_t a, std::size_t b) const {
  return !Are(a, b) && Clash(a, b) <= std::max(least_clash_[a], least_clash_[b]);
}

void Partners::Join(std::size_t a, std::size_t b) {
  of_[a].push_back(b);
  of_[b].push_back(a);
}

// The next one among those that have the fewest.
bool Partners::TakeFreeOne(std::size_t machine) {
  std::optional<std::size_t> best;
  for (std::size_t distance = 1; distance < of_.size(); ++distance) {
    const std::size_t other = (machine + distance) % of_.size();
    if (of_[other].size() < (best ? of_[*best].size() : kPartners) && MayJoin(machine, other))
      best = other;
  }
  if (best) Join(machine, *best);
  return best.has_value();
}

// A newcomer finds all others taken. It parts two that share few shards, and if it can it then
// joins both.
bool Partners::TakeAnothers(std::size_t machine) {
  std::optional<std::tuple<bool, int, std::size_t, std::size_t>> best;
  for (std::size_t taken = 0; taken < of_.size(); ++taken) {
    for (const std::size_t left : of_[taken]) {
      if (of_[left].size() <= of_[machine].size() + 1 || !MayJoin(machine, taken)) continue;
      const auto shards = shared_.find(std::minmax(taken, left));
      const std::tuple choice(!MayJoin(machine, left), shards == shared_.end() ? 0 : shards->second,
                              taken, left);
      best = std::min(best.value_or(choice), choice);
    }
  }
  if (!best) return false;
  const auto [is_lost, shards, taken, left] = *best;
  std::erase(of_[taken], left);
  std::erase(of_[left], taken);
  Join(machine, taken);
  return true;
}

}  // namespace upwell
