#include "client/cluster/retry_budget.h"

#include <algorithm>

namespace upwell {
namespace {

// Second tries may add this much to the requests. A process that is stuck earns none by answers,
// so time gives some too.
constexpr double kTriesPerAnswer = 0.03;
constexpr double kMostSavedTries = 16;
constexpr Duration kFreeTryPeriod = 5s;
// One sick node, and one that is late by chance, are not yet several.
constexpr std::size_t kSeveralNodes = 3;
// Longer than a job thinks between two reads, since each may go to another node.
constexpr Duration kLatenessLasts = 5s;

}  // namespace

bool RetryBudget::TrySpend(NodeId late, MonotonicTime now) {
  return state_.With([&](State& state) {
    state.late[late] = now;
    std::erase_if(state.late, [&](const auto& node) { return node.second + kLatenessLasts < now; });
    if (state.late.size() >= kSeveralNodes) return false;
    if (state.tries >= 1) {
      --state.tries;
    } else if (now >= state.next_free_try) {
      state.next_free_try = now + kFreeTryPeriod;
    } else {
      return false;
    }
    return true;
  });
}

void RetryBudget::NoteTimely(NodeId node) {
  state_.With([&](State& state) {
    state.late.erase(node);
    state.tries = std::min(state.tries + kTriesPerAnswer, kMostSavedTries);
  });
}

}  // namespace upwell
