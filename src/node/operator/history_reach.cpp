#include "node/operator/history_reach.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <ranges>

#include "log/history/history_settings.h"
#include "log/history/moments.h"

namespace upwell {
namespace {

std::string InUtc(std::int64_t time_us) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(time_us / (1s / 1us))));
}

// Such as ` in the archive, of "ocean" up to 2027-01-08T09:00:00Z`, for the latest few.
std::string WhatGaveWay(const LogState& state, const Rights& rights) {
  constexpr std::array kWants = {"", " in the archive", " in the catalog", " in a node's memory"};
  constexpr std::size_t kMostNamed = 3;
  std::vector<const pb::HistorySetting*> settings;
  for (const auto& [name, setting] : state.history.settings) {
    if ((name.empty() ||
         (setting.gave_way_for() != pb::HistorySetting::NOTHING && rights.MaySee(name))) &&
        setting.whole_from_us() > state.history.now_us - kUsualKeepUs)
      settings.push_back(&setting);
  }
  std::ranges::stable_sort(settings, std::greater(), &pb::HistorySetting::whole_from_us);
  std::vector<std::string> named;
  for (const pb::HistorySetting* one : settings | std::views::take(kMostNamed)) {
    named.push_back(fmt::format("{}, {}up to {}", kWants.at(one->gave_way_for()),
                                one->name().empty() ? "" : fmt::format("of {:?} ", one->name()),
                                InUtc(one->whole_from_us())));
  }
  return fmt::to_string(fmt::join(named, ", and"));
}

}  // namespace

std::string ReachOfHistory(const LogState& state, const Rights& rights) {
  const auto& moments = state.catalog->moments();
  const std::string gone = WhatGaveWay(state, rights);
  if (moments.empty())
    return gone.empty() ? "" : "history is empty, since its moments had to make room" + gone;
  return fmt::format("history reaches back to {}, with {} moment{}{}",
                     InUtc(moments.begin()->second->time_us), moments.size(),
                     moments.size() == 1 ? "" : "s",
                     gone.empty() ? "" : "; older ones had to make room" + gone);
}

}  // namespace upwell
