#include "node/committer/log_shares.h"

#include <algorithm>
#include <cmath>

namespace upwell {
namespace {

// Low, since one token may serve a flooder and the model at once. Above zero, since a flooder can
// be a loop that starts a new process each time.
constexpr double kUserWeight = 0.25;
constexpr std::size_t kLeastSweptSize = 1024;
constexpr double kForgottenBytes = 4096;

}  // namespace

double& LogShares::Decayed(Usage& usage, MonotonicTime now) const {
  const std::chrono::duration<double> passed = now - std::exchange(usage.as_of, now);
  if (usage.bytes != 0) usage.bytes *= std::exp(-passed / memory_);
  return usage.bytes;
}

Duration LogShares::Take(const Origin& from, std::int64_t cost_bytes, std::int64_t room_bytes,
                         MonotonicTime now) {
  if (usage_.size() >= sweep_at_size_) {
    for (auto entry = usage_.begin(); entry != usage_.end();) {
      entry =
          Decayed(entry->second, now) < kForgottenBytes ? usage_.erase(entry) : std::next(entry);
    }
    sweep_at_size_ = std::max(kLeastSweptSize, 2 * usage_.size());
  }
  double& of_user = Decayed(usage_[{from.account.user, std::nullopt}], now);
  double& of_client = Decayed(usage_[{from.account.user, from.client}], now);
  const double held = of_client + kUserWeight * of_user;
  const auto allowed = static_cast<double>(room_bytes - std::min(cost_bytes, room_bytes / 2));
  if (held > allowed) return std::chrono::ceil<Duration>(memory_ * std::log(held / allowed));
  of_user += static_cast<double>(cost_bytes);
  of_client += static_cast<double>(cost_bytes);
  return {};
}

}  // namespace upwell
