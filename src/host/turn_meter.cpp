#include "host/turn_meter.h"

#include <spdlog/spdlog.h>

namespace upwell {
namespace {

constexpr Duration kNoteworthyTurn = 100ms;

}  // namespace

TurnMeter::TurnMeter(Poller& poller) : poller_(poller) {
  poller.ReportTurns([this](Duration turn) { Add(turn); });
}

void TurnMeter::Add(Duration turn) {
  turns_.Add(turn);
  if (turn.count() <= longest_ns_) return;
  longest_ns_ = turn.count();
  if (turn > kNoteworthyTurn)
    spdlog::info("this node answered nobody for {} ms, its longest turn so far", turn / 1ms);
}

}  // namespace upwell
