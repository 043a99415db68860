#include "log/state/standby_rules.h"

#include "base/status.h"

namespace upwell {

Status ApplyStandby(LogState& state, const pb::Standby& record) {
  pb::Standby& standby = state.standby;
  if (record.since() == 0) {
    if (record.place().size() > kMaxPlaceBytes)
      return Error(Code::kInvalidArgument, "a place may have {} bytes", kMaxPlaceBytes);
    standby.Clear();
    if (record.place().empty()) return {};
    standby.set_place(record.place());
    standby.set_since(Raw(state.version));
    standby.set_through_running_us(state.history.clock.now().running_us());
    return {};
  }
  if (record.since() != standby.since() || record.through() < standby.through())
    return {Code::kOutdated, "the standby has changed meanwhile"};
  const std::int64_t now_us = state.history.clock.now().running_us();
  if (Version{record.through()} > state.recoverable || record.through_running_us() < 0 ||
      record.through_running_us() > now_us) {
    return {Code::kInvalidArgument, "the standby cannot be ahead of the archive"};
  }
  standby.set_through(record.through());
  standby.set_through_running_us(record.through_running_us());
  return {};
}

}  // namespace upwell
