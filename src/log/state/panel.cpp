#include "log/state/panel.h"

#include <set>

namespace upwell {

int BenchSize(const pb::Panel& panel) {
  return panel.seats_size() - static_cast<int>(panel.spares());
}

int BenchQuorum(const pb::Panel& panel) {
  return panel.unanimous() ? std::min(BenchSize(panel), 1) : (BenchSize(panel) + 1) / 2;
}

int NoteQuorum(const pb::Panel& panel) {
  return BenchQuorum(panel) + static_cast<int>(panel.spares());
}

bool SeatRuns(const LogState& state, const pb::Notary& seat) {
  const auto node = state.nodes.find(NodeId{seat.node()});
  return node != state.nodes.end() && state.InGoodStanding(node->second.member) &&
         node->second.registration.notary().token() == seat.token();
}

Status SeatPanel(LogState& state, const pb::Panel& panel) {
  std::set<std::uint64_t> tokens = {0};
  for (const pb::Notary& seat : panel.seats()) {
    if (!SeatRuns(state, seat) || !tokens.insert(seat.token()).second)
      return {Code::kOutdated, "a notary of the new panel does not run"};
  }
  if (state.level >= Level::kRelease07 && panel.spares() > 0 &&
      std::cmp_greater_equal(panel.spares(), panel.seats_size()))
    return {Code::kInvalidArgument, "a reader of the new panel would need no seat"};
  state.panel = panel;
  if (state.level < Level::kRelease07) state.panel.clear_spares();
  state.panel.set_since(Raw(state.version));
  return {};
}

Status DismissPanel(LogState& state, const pb::Dismiss& dismiss) {
  if (state.panel.seats().empty() || state.panel.id() != dismiss.panel()) return {};
  state.panel.set_dismissed(true);
  for (pb::Notary& seat : *state.panel.mutable_seats()) {
    if (std::ranges::count(dismiss.with_heirs(), seat.token()) > 0) seat.set_has_heir(true);
  }
  return {};
}

Status EndNotary(LogState& state, std::uint64_t token) {
  for (pb::Notary& seat : *state.panel.mutable_seats()) {
    if (seat.token() == token) seat.set_ended(true);
  }
  return {};
}

}  // namespace upwell
