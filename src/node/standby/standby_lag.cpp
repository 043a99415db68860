#include "node/standby/standby_lag.h"

namespace upwell {
namespace {

constexpr std::size_t kMostCheckpointsNoted = 4096;  // Past it, all are forgotten.

}  // namespace

void StandbyLag::OnRecord(const AppliedRecord& applied) {
  const LogState& state = log_.state();
  const Version checkpoint = log_.machine().checkpoint().version;
  if (!known_from_) known_from_ = last_change_ = Version{Raw(state.version) - 1};
  if (!applied.outcome.status.ok()) return;
  if (applied.record.has_change()) {
    last_change_ = state.version;
    first_change_us_.try_emplace(checkpoint, state.history.clock.now().running_us());
  } else if (applied.record.has_checkpoint()) {
    const Version had{state.standby.through()};
    const auto needed = first_change_us_.lower_bound(had != Version{} ? had : state.recoverable);
    first_change_us_.erase(first_change_us_.begin(), needed);
    if (first_change_us_.size() < kMostCheckpointsNoted) return;
    first_change_us_.clear();
    known_from_ = checkpoint;
  }
}

Duration StandbyLag::Get() const {
  const pb::Standby& standby = log_.state().standby;
  const Version through{standby.through()};
  if (standby.place().empty() || (through != Version{} && through >= last_change_)) return {};
  const auto lacked = first_change_us_.lower_bound(through);
  const bool is_known =
      through != Version{} && through >= known_from_ && lacked != first_change_us_.end();
  const std::int64_t since_us = is_known ? lacked->second : standby.through_running_us();
  // The clock ticks with each batch, and zero would say that nothing is lacking.
  return std::max<Duration>(1us * (log_.state().history.clock.now().running_us() - since_us), 1ms);
}

}  // namespace upwell
