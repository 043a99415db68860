#include "node/common/reserves.h"

#include "base/scheduler.h"

namespace upwell {
namespace {

constexpr double kPartLeftByLow = 0.5;
constexpr double kPartLeftByNormal = 0.25;
constexpr Duration kLookAtUsersLasts = 1s;  // There may be thousands.

}  // namespace

bool Reserves::ExpectsHigh() {
  if (!has_met_high_ && Now() >= users_stale_at_) {
    users_stale_at_ = Now() + kLookAtUsersLasts;
    has_high_user_ = false;
    for (const auto& [name, entry] : users_.by_name())
      has_high_user_ |= entry->user.priority == Priority::kHigh && !entry->user.write.empty();
  }
  return has_met_high_ || has_high_user_;
}

double Reserves::PartLeftBy(Rank rank) {
  if (rank == Rank::kLow) return kPartLeftByLow;
  return rank == Rank::kNormal && ExpectsHigh() ? kPartLeftByNormal : 0;
}

}  // namespace upwell
