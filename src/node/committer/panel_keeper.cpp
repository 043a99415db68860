#include "node/committer/panel_keeper.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/status.h"
#include "log/state/panel.h"
#include "placement/seats.h"

namespace upwell {
namespace {

constexpr int kLooksPerTimeout = 20;
// An overwrite waits for nearly all seats, and each that fails costs readers the cells they hold.
constexpr int kMostSeats = 16;

int SparesFor(const LogState& state, const NodeLimits& limits) {
  const auto nodes = static_cast<int>(
      std::ranges::count(state.nodes | std::views::values, false, &NodeEntry::drained));
  const int seats = std::min(nodes / limits.nodes_per_notary, kMostSeats);
  return std::max(seats - static_cast<int>(VotersFor(state.copies())), limits.spare_notaries);
}

}  // namespace

Task<> PanelKeeper::Run() {
  const LogState& state = log_.state();
  const Duration tick = options_.failure_timeout / kLooksPerTimeout;
  Scope listening;
  listening.Spawn(seat_watch_.Run());
  const auto causes = [&] {
    return std::tuple(state.map_version, state.panel.since(), state.level, seat_watch_.deaf());
  };
  for (decltype(causes()) tended_for;; co_await log_.NextBatch(Now() + tick)) {
    while (!log_.IsCommitter() || state.level < Level::kRelease05) co_await log_.NextBatch();
    const auto changed = causes();
    if (changed == tended_for && notes_.trouble().ok() && !state.panel.dismissed()) continue;
    if (co_await Tend()) {
      tended_for = changed;
    } else {
      co_await Sleep(tick);
    }
  }
}

// The log keeps each word, since whoever gave it may be gone once the panel has faded.
Task<Status> PanelKeeper::Dismiss(std::vector<std::uint64_t> said_ended) {
  if (log_.state().panel.dismissed() && said_ended.empty()) co_return Status();
  pb::Record record;
  record.mutable_dismiss()->set_panel(log_.state().panel.id());
  record.mutable_dismiss()->mutable_with_heirs()->Assign(said_ended.begin(), said_ended.end());
  co_return (co_await appender_.Append(std::move(record))).status();
}

// It tries the notes first, since other records wait while the appender does.
Task<bool> PanelKeeper::Tend() {
  const pb::Panel& seated_panel = log_.state().panel;
  if (!notes_.trouble().ok()) {
    // At once, so that it has faded by the time that a machine has rebooted.
    if (!std::ranges::all_of(seated_panel.seats(),
                             std::bind_front(SeatRuns, std::cref(log_.state()))))
      (void)co_await Dismiss(notes_.with_new_heirs());
    if (!(co_await notes_.Check()).ok()) co_return false;
  }
  pb::Panel panel =
      ChoosePanel(log_.state(), SparesFor(log_.state(), options_.limits), seat_watch_.deaf());
  const auto& seats = panel.seats();
  const auto stays = [](const pb::Notary& chosen, const pb::Notary& seated) {
    return chosen.token() == seated.token() && !seated.ended();
  };
  if (!seated_panel.dismissed() && seated_panel.spares() == panel.spares() &&
      (seats.empty() || seated_panel.unanimous() == panel.unanimous()) &&
      std::ranges::equal(seats, seated_panel.seats(), stays))
    co_return true;
  panel.set_id(seats.empty() ? 0 : runtime_.Random() | 1U);
  pb::Record record;
  *record.mutable_panel() = panel;
  if (!(co_await notes_.Check()).ok()) co_return false;
  if (!co_await notes_.AllAnswer(panel) || !log_.IsCommitter()) co_return false;
  const Result<Outcome> outcome = co_await appender_.Append(std::move(record));
  if (!outcome.ok() || !outcome->status.ok()) co_return false;
  spdlog::info("the notaries are now those of nodes [{}]",
               fmt::join(seats | std::views::transform(&pb::Notary::node), ", "));
  co_return true;
}

Task<Status> PanelKeeper::DeclareDead(NodeId id) {
  const pb::Panel& panel = log_.state().panel;
  const auto seat = std::ranges::find(panel.seats(), Raw(id), &pb::Notary::node);
  if (seat == panel.seats().end() || seat->ended() || seat->has_heir()) co_return Status();
  if (SeatRuns(log_.state(), *seat)) {
    co_return Error(Code::kInvalidArgument,
                    "node {} is not dead, as far as the cluster has noticed; see `upwell status`",
                    Raw(id));
  }
  co_return co_await Dismiss(std::vector(1, seat->token()));
}

}  // namespace upwell
