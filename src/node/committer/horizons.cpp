#include "node/committer/horizons.h"

#include <algorithm>

#include "base/sabotage.h"

namespace upwell {
namespace {

// Holds also keep the parts of jobs that have died, so they must end.
constexpr Duration kLongestHold = 6h;

}  // namespace

void Horizons::Start() { positions_.emplace_back(Now(), log_.state().version); }

void Horizons::Hold(Version began) {
  if (began < log_.state().horizon) return;
  // Rounded to a position that was noted, so that the entries are few.
  const auto later = std::ranges::partition_point(
      positions_, [&](const auto& was) { return was.second <= began; });
  HoldUntil(later == positions_.begin() ? Version{} : std::prev(later)->second,
            Now() + options_.write_window);
}

void Horizons::HoldAllSince(Duration age) {
  const MonotonicTime from = Now() - std::min(age, kLongestHold) - options_.write_window;
  const auto later =
      std::ranges::partition_point(positions_, [&](const auto& was) { return was.first <= from; });
  HoldUntil(later == positions_.begin() ? Version{} : std::prev(later)->second,
            Now() + options_.write_window);
}

void Horizons::InheritHolds() {
  if (!Sabotaged("forget-holds")) HoldUntil(Version{}, Now() + options_.write_window / 2);
}

void Horizons::HoldUntil(Version position, MonotonicTime end) {
  MonotonicTime& until = holds_.try_emplace(position, end).first->second;
  until = std::max(until, end);
}

Version Horizons::Advance(bool heeds_holds) {
  const LogState& state = log_.state();
  if (positions_.empty() || positions_.back().second != state.version)
    positions_.emplace_back(Now(), state.version);
  std::erase_if(holds_, [](const auto& hold) { return hold.second < Now(); });
  const Version held = heeds_holds && !holds_.empty() ? holds_.begin()->first : kLatest;
  Version horizon = state.horizon;
  for (; positions_.size() > 1; positions_.pop_front()) {
    const auto [time, position] = positions_.front();
    const Duration lasts = options_.write_window + (position > held ? kLongestHold : 0h);
    if (Now() - time < lasts &&
        Raw(state.version) - Raw(position) <= options_.limits.records_since_horizon)
      break;
    horizon = std::max(horizon, position);
    last_passed_at_ = time;
  }
  return horizon;
}

Version Horizons::DueWriteHorizon() {
  auto fresh = std::ranges::partition_point(
      positions_, [&](const auto& was) { return Now() - was.first >= options_.write_window; });
  if (fresh != positions_.begin()) {
    last_passed_at_ = std::prev(fresh)->first;
    due_write_horizon_ = std::max(due_write_horizon_, std::prev(fresh)->second);
  }
  // The log may have reached the next position that was noted just after that one.
  if (last_passed_at_ <= Now() - options_.write_window) {
    if (fresh == positions_.end()) fresh = positions_.emplace(fresh, Now(), log_.state().version);
    due_write_horizon_ = std::max(due_write_horizon_, Version{Raw(fresh->second) + 1});
  }
  return due_write_horizon_;
}

Version Horizons::MidWindow() const {
  const MonotonicTime middle = Now() - options_.write_window / 2;
  const auto fresh = std::ranges::partition_point(
      positions_, [&](const auto& was) { return was.first <= middle; });
  if (fresh == positions_.begin() && last_passed_at_ > middle) return {};
  return fresh == positions_.end() ? kLatest : Version{Raw(fresh->second) + 1};
}

}  // namespace upwell
