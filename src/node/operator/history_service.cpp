#include "node/operator/history_service.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "base/scope.h"
#include "log/encoding.h"
#include "log/history_settings.h"
#include "log/moments.h"
#include "node/operator/history_upkeep.h"

namespace upwell {
namespace {

constexpr int kTimeoutsPerHalving = 3;
constexpr Duration kPeakHalfLife = 10min;
// History leaves room for this backlog and the next, each of which parity may double.
constexpr int kReservedBacklogs = 4;
// It begins to give way earlier, by this part of the most room that there has been.
constexpr int kReservedRoomDivisor = 5;

std::string InUtc(std::int64_t time_us) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(time_us / (1s / 1us))));
}

std::int64_t GaveWayUntilUs(const LogState& state) {
  const pb::HistorySetting* all = state.history.settings.Get("");
  return all != nullptr ? all->whole_from_us() : 0;
}

// Such as ` in the archive, of "ocean" up to 2027-01-08T09:00:00Z`, for the latest few.
std::string WhatGaveWay(const LogState& state) {
  constexpr std::array kWants = {"", " in the archive", " in the catalog", " in a node's memory"};
  constexpr std::size_t kMostNamed = 3;
  std::vector<const pb::HistorySetting*> settings;
  for (const auto& [name, setting] : state.history.settings) {
    if ((name.empty() || setting.gave_way_for() != pb::HistorySetting::NOTHING) &&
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

std::string ReachOfHistory(const LogState& state) {
  const auto& moments = state.catalog->moments();
  const std::string gone = WhatGaveWay(state);
  if (moments.empty())
    return gone.empty() ? "" : "history is empty, since its moments had to make room" + gone;
  return fmt::format("history reaches back to {}, with {} moment{}{}",
                     InUtc(moments.begin()->second->time_us), moments.size(),
                     moments.size() == 1 ? "" : "s",
                     gone.empty() ? "" : "; older ones had to make room" + gone);
}

// Nothing is freed until the backlog has been archived, so once the archive is full it is too late.
Task<HistoryService::Room> HistoryService::RoomForHistory() {
  const double backlog_bytes =
      static_cast<double>(dirty_.BacklogBytes()) * std::ssize(log_.state().members);
  const double half_lives =
      Seconds(Now() - std::exchange(peak_at_, Now())) / Seconds(kPeakHalfLife);
  peak_backlog_bytes_ = std::max(backlog_bytes, peak_backlog_bytes_ * std::exp2(-half_lives));
  const Room at_best = was_refused_() ? Room::kShort : Room::kEnough;
  if (most_free_bytes_ > 0 && log_.state().catalog->moments().empty()) co_return at_best;
  const std::optional<std::int64_t> free_bytes = co_await archive_.FreeBytes();
  if (!free_bytes) co_return at_best;
  most_free_bytes_ = std::max(most_free_bytes_, *free_bytes);
  const auto spare_bytes = *free_bytes - std::llround(kReservedBacklogs * peak_backlog_bytes_);
  // A burst comes without warning, and may fill every journal.
  const std::int64_t burst_bytes =
      std::min(2 * options_.disk_bytes * std::ssize(log_.state().members), most_free_bytes_ / 2);
  if (spare_bytes < 0 || *free_bytes < burst_bytes) co_return Room::kNone;
  co_return spare_bytes < most_free_bytes_ / kReservedRoomDivisor ? Room::kShort : at_best;
}

// Nobody knows how much room a moment holds, so the older half goes until there is enough. Room
// comes free only with the next recovery point, which every node must give time for.
Task<> HistoryService::Run(std::function<bool()> writers_wait) {
  Scope upkeep;
  upkeep.Spawn(TendHistory(log_, options_, runtime_, appender_));
  std::int64_t gave_way_until_us = GaveWayUntilUs(log_.state());
  Version gave_way_at{};
  for (MonotonicTime next_turn = Now();;) {
    co_await Sleep(options_.upkeep_period);
    // The room is needed before the next burst, so write-back does not wait for its interval.
    const Version point = log_.machine().checkpoint().version;
    if (log_.IsCommitter() && point < gave_way_at && log_.state().recoverable >= point) {
      std::vector<pb::Record> records(1);
      records.front().set_checkpoint(true);
      std::ignore = co_await appender_.Propose(std::move(records));
    }
    const Room room = co_await RoomForHistory();
    const std::shared_ptr<const Catalog> catalog = log_.state().catalog;
    const auto& moments = catalog->moments();
    const std::int64_t until_us = GaveWayUntilUs(log_.state());
    if (std::exchange(gave_way_until_us, until_us) != until_us) {
      next_turn = Now() + kTimeoutsPerHalving * options_.failure_timeout;
      if (room != Room::kEnough || moments.empty()) gave_way_at = log_.state().version;
    }
    if (moments.empty() || log_.state().closed) continue;
    // Each makes write-back upload the same chunks once more.
    const Version checkpoint = log_.machine().checkpoint().version;
    const auto is_a_burden = [&](const auto& entry) {
      return entry.first.first > checkpoint && RepeatsMomentBefore(*catalog, *entry.second);
    };
    pb::HistoryEdit edit;
    if (room == Room::kNone || (room == Room::kShort && Now() >= next_turn)) {
      const auto middle = std::next(moments.begin(), (std::ssize(moments) - 1) / 2);
      spdlog::warn("the archive is nearly full, so the history up to {} goes",
                   InUtc(middle->second->time_us));
      edit.set_forget_through(Raw(middle->second->version));
    } else if (writers_wait() && std::ranges::any_of(moments, is_a_burden)) {
      edit.set_thin_after(Raw(checkpoint));
    } else {
      continue;
    }
    co_await Log(std::move(edit));
  }
}

Task<> HistoryService::Log(pb::HistoryEdit edit) {
  std::vector<pb::Record> records(1);
  pb::Change& change = *records.front().mutable_change();
  SetId({runtime_.Random(), runtime_.Random()}, &change);
  change.set_began(Raw(log_.state().version));
  *change.add_edits()->mutable_history() = std::move(edit);
  std::ignore = co_await appender_.Propose(std::move(records));  // The next turn tries again.
}

}  // namespace upwell
