#include "node/operator/history_service.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <cmath>
#include <ranges>

#include "base/limits.h"
#include "log/encoding.h"
#include "log/moments.h"
#include "log/references.h"
#include "log/revert.h"
#include "node/access/access_control.h"

namespace upwell {
namespace {

constexpr std::size_t kMostDeedsNamed = 4;
constexpr int kTimeoutsPerHalving = 3;
constexpr Duration kPeakHalfLife = 10min;
// History leaves room for this backlog and the next, each of which parity may double.
constexpr int kReservedBacklogs = 4;
// It begins to give way earlier, by this part of the most room that there has been.
constexpr int kReservedRoomDivisor = 5;

std::string InUtc(std::int64_t time_us) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(time_us / (1s / 1us))));
}

// False if it has no deed that concerns the name and that the caller may know of.
bool DescribeMoment(const SnapshotEntry& moment, const std::string& name, const Rights& rights,
                    pb::HistoryResponse::Moment& out) {
  std::set<std::string> users;
  std::vector<std::string> deeds;
  for (pb::Deed deed : moment.moment->deeds()) {
    if (!Concerns(deed, name) || !rights.MaySee(deed.name())) continue;
    if (!rights.MaySee(deed.new_name())) deed.clear_new_name();
    users.insert(deed.user());
    if (std::ranges::count(deeds, ToString(deed)) == 0) deeds.push_back(ToString(deed));
  }
  if (deeds.size() > kMostDeedsNamed + 1) {
    deeds[kMostDeedsNamed] = fmt::format("and {} more", deeds.size() - kMostDeedsNamed);
    deeds.resize(kMostDeedsNamed + 1);
  }
  out.set_name(NameOfMoment(moment));
  out.set_version(Raw(moment.version));
  out.set_id(SnapshotIdOf(moment.release_key));
  out.set_time_us(moment.time_us);
  out.set_user(fmt::to_string(fmt::join(users, ", ")));
  out.set_what(fmt::to_string(fmt::join(deeds, ", ")));
  return !deeds.empty();
}

Result<pb::HistoryResponse> ListHistory(const LogState& state, const std::string& name,
                                        const Rights& rights) {
  pb::HistoryResponse response;
  std::int64_t room_bytes = kMaxMessageHeadBytes / 2;
  const std::vector<MomentPtr> moments = MomentsOf(*state.catalog, name);
  for (const MomentPtr& moment : moments | std::views::reverse) {
    pb::HistoryResponse::Moment out;
    if (!DescribeMoment(*moment, name, rights, out)) continue;
    room_bytes -= static_cast<std::int64_t>(out.ByteSizeLong());
    if (room_bytes < 0)
      return Status(Code::kLimitExceeded, "that history is too long to list; name a part of it");
    *response.add_moments() = std::move(out);
  }
  return response;
}

// What happened to it before it got the name is under another.
Status CheckNotRenamedInto(const Catalog& catalog, const std::string& name, const Rights& rights,
                           std::int64_t since_us, Version before) {
  for (const auto& [key, moment] : catalog.moments()) {
    if (moment->time_us < since_us || moment->version >= before) continue;
    for (const pb::Deed& deed : moment->moment->deeds()) {
      if (deed.new_name().empty() || !IsWithin(name, deed.new_name())) continue;
      return Error(
          Code::kNotFound, "'{}' got its name only at {}{}", deed.new_name(),
          InUtc(moment->time_us),
          rights.MaySee(deed.name()) ? fmt::format("; before that it was '{}'", deed.name()) : "");
    }
  }
  return {};
}

Result<pb::HistoryResponse> FirstMomentSince(const LogState& state, const std::string& name,
                                             const Rights& rights, std::int64_t time_us) {
  const std::vector<MomentPtr> moments = MomentsOf(*state.catalog, name);
  const auto first = std::ranges::find_if(
      moments, [time_us](const MomentPtr& one) { return one->moment->last_us() >= time_us; });
  const std::int64_t from_us = WholeFromUs(state.history.settings, name, state.history.now_us);
  if (time_us < from_us && (first == moments.end() || time_us < (*first)->time_us)) {
    return Error(Code::kNotFound, "the history of '{}' reaches back only to {}", name,
                 InUtc(from_us));
  }
  UPWELL_TRY(CheckNotRenamedInto(*state.catalog, name, rights, time_us,
                                 first != moments.end() ? (*first)->version : kLatest));
  pb::HistoryResponse response;
  if (first != moments.end()) DescribeMoment(**first, name, rights, *response.add_moments());
  return response;
}

Result<pb::HistoryResponse> DescribeRevert(const LogState& state, const std::string& name,
                                           const Rights& rights, const std::string& to) {
  UPWELL_TRY(rights.CheckWrite(name));
  UPWELL_LET(moment, MomentThatKeeps(*state.catalog, to, name));
  UPWELL_LET(plan, PlanRevert(state, name, *moment));
  pb::HistoryResponse response;
  response.set_plan(plan.digest);
  response.set_moment_id(SnapshotIdOf(moment->release_key));
  for (const RevertPlan::Copy& copy : plan.copies) {
    pb::Part& part = *response.add_copies();
    part.set_array(Raw(copy.array));
    Encode(copy.box, part.mutable_box());
  }
  if (response.ByteSizeLong() <= kMaxTicketBytes) return response;
  return Error(Code::kLimitExceeded, "too much of '{}' was overwritten; revert it in parts", name);
}

std::int64_t GaveWayUntilUs(const LogState& state) {
  const pb::HistorySetting* all = state.history.settings.Get("");
  return all != nullptr ? all->whole_from_us() : 0;
}

}  // namespace

std::string ReachOfHistory(const LogState& state) {
  const auto& moments = state.catalog->moments();
  const bool gave_way = GaveWayUntilUs(state) > WholeFromUs({}, "", state.history.now_us);
  if (moments.empty())
    return gave_way ? "history is empty, since its moments had to make room" : "";
  return fmt::format("history reaches back to {}, with {} moment{}{}",
                     InUtc(moments.begin()->second->time_us), moments.size(),
                     moments.size() == 1 ? "" : "s",
                     gave_way ? "; older ones had to make room" : "");
}

Answered<HistoryMethod> HistoryService::Serve(const pb::HistoryRequest& request, const Call& call) {
  UPWELL_CO_TRY(co_await barriers_.Pass());
  const LogState& state = log_.state();
  UPWELL_CO_LET(rights, RightsOf(state, call.from->account));
  UPWELL_CO_LET(name, Resolve(*state.catalog, Reference::Parse(request.name())));
  if (!name.empty()) UPWELL_CO_TRY(rights.CheckSeeFound(name));
  UPWELL_CO_LET(response, request.has_revert_to()
                              ? DescribeRevert(state, name, rights, request.revert_to())
                          : request.has_first_since_us()
                              ? FirstMomentSince(state, name, rights, request.first_since_us())
                              : ListHistory(state, name, rights));
  co_return Answer<pb::HistoryResponse>{std::move(response)};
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
    const auto has_expired = [now_us = runtime_.UnixTime() / 1us](const auto& entry) {
      return HasExpired(*entry.second, now_us);
    };
    // Each makes write-back upload the same chunks once more.
    const Version checkpoint = log_.machine().checkpoint().version;
    const auto is_a_burden = [&](const auto& entry) {
      return entry.first.first > checkpoint && RepeatsMomentBefore(*catalog, *entry.second);
    };
    pb::HistoryEdit edit;
    if (log_.IsCommitter() && std::ranges::any_of(moments, has_expired)) {
      edit.set_expire(true);
    } else if (room == Room::kNone || (room == Room::kShort && Now() >= next_turn)) {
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
