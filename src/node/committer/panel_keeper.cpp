#include "node/committer/panel_keeper.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/status.h"
#include "placement/seats.h"

namespace upwell {
namespace {

constexpr int kLooksPerTimeout = 20;

}  // namespace

Task<> PanelKeeper::Run() {
  const LogState& state = log_.state();
  const Duration tick = options_.failure_timeout / kLooksPerTimeout;
  for (Version tended_for{};; co_await log_.NextBatch(Now() + tick)) {
    while (!log_.IsCommitter() || state.level < Level::kRelease05) co_await log_.NextBatch();
    const Version changed = std::max(state.map_version, Version{state.panel.since()});
    if (changed == tended_for && notes_.trouble().ok() && !state.panel.dismissed()) continue;
    if (co_await Tend()) {
      tended_for = changed;
    } else {
      co_await Sleep(tick);
    }
  }
}

bool PanelKeeper::Runs(const pb::Notary& seat) const {
  const NodeEntry& node = log_.state().nodes.at(NodeId{seat.node()});
  return log_.state().InGoodStanding(node.member) &&
         node.registration.notary().token() == seat.token();
}

// The log keeps the heirs' word, since they may themselves be gone once the panel has faded.
Task<Status> PanelKeeper::Dismiss() {
  if (log_.state().panel.dismissed() && notes_.with_new_heirs().empty()) co_return Status();
  pb::Record record;
  record.mutable_dismiss()->set_panel(log_.state().panel.id());
  for (const std::uint64_t token : notes_.with_new_heirs())
    record.mutable_dismiss()->add_with_heirs(token);
  co_return (co_await appender_.Append(std::move(record))).status();
}

// It tries the notes first, since other records wait while the appender does.
Task<bool> PanelKeeper::Tend() {
  const pb::Panel& seated_panel = log_.state().panel;
  if (!notes_.trouble().ok()) {
    // At once, so that it has faded by the time that a machine has rebooted.
    if (!std::ranges::all_of(seated_panel.seats(), std::bind_front(&PanelKeeper::Runs, this)))
      (void)co_await Dismiss();
    if (!(co_await notes_.Check()).ok()) co_return false;
  }
  const std::vector<pb::Notary> seats = ChooseNotaries(log_.state());
  const auto stays = [](const pb::Notary& chosen, const pb::Notary& seated) {
    return chosen.token() == seated.token() && !seated.ended();
  };
  if (!seated_panel.dismissed() && std::ranges::equal(seats, seated_panel.seats(), stays))
    co_return true;
  pb::Record record;
  pb::Panel& panel = *record.mutable_panel();
  panel.mutable_seats()->Assign(seats.begin(), seats.end());
  panel.set_id(seats.empty() ? 0 : runtime_.Random() | 1U);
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
  for (;; co_await Sleep(options_.failure_timeout / kLooksPerTimeout)) {
    const auto seat = std::ranges::find(panel.seats(), Raw(id), &pb::Notary::node);
    if (seat == panel.seats().end() || seat->ended()) co_return Status();
    if (Runs(*seat)) {
      co_return Error(Code::kInvalidArgument,
                      "node {} is not dead, as far as the cluster has noticed; see `upwell status`",
                      Raw(id));
    }
    if (notes_.PanelHasFaded()) {
      pb::Record record;
      record.set_notary_ended(seat->token());
      co_return (co_await appender_.Append(std::move(record))).status();
    }
    UPWELL_CO_TRY(co_await Dismiss());
  }
}

}  // namespace upwell
