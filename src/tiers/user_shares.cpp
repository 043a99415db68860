#include "tiers/user_shares.h"

#include <cmath>

namespace upwell {
namespace {

constexpr Duration kMemory = 3s;
// A user keeps waiting if it has had a read under way here for this share of the time.
constexpr double kWaitingShare = 0.15;
constexpr int kUserQueuedMemory = 4;  // In reads.
constexpr double kLeadToPause = 1.05;
constexpr double kQueuedShareToPause = 0.5;
constexpr double kForgottenBelowBytes = 1024;

}  // namespace

void UserShares::OnRead(const Requester& requester, std::int64_t bytes, Duration took,
                        bool queued) {
  Account& account = accounts_[requester.UserKey()];
  account.bytes += static_cast<double>(bytes);
  account.waited_s += Seconds(took);
  account.queued_share += ((queued ? 1 : 0) - account.queued_share) / kUserQueuedMemory;
}

bool UserShares::Update(Duration passed) {
  struct Waiting {
    double users = 0;
    double bytes = 0;
    const Account* last = nullptr;  // The one who has had least.
  };
  std::erase_if(accounts_,
                [](const auto& user) { return user.second.bytes < kForgottenBelowBytes; });
  std::map<Rank, Waiting> waiting;
  const double kept = std::exp(-Seconds(passed) / Seconds(kMemory));
  for (auto& [user, account] : accounts_) {
    account.bytes *= kept;
    account.waited_s *= kept;
    if (account.waited_s < kWaitingShare * Seconds(kMemory)) continue;
    Waiting& rank = waiting[Requester::RankOf(user)];
    ++rank.users;
    rank.bytes += account.bytes;
    if (rank.last == nullptr || account.bytes < rank.last->bytes) rank.last = &account;
  }
  pausing_ = false;
  for (auto& [user, account] : accounts_) {
    const Waiting& rank = waiting[Requester::RankOf(user)];
    const double lead = rank.users < 2 ? 0 : account.bytes * rank.users / rank.bytes;
    const bool pauses = lead > kLeadToPause && rank.last->queued_share > kQueuedShareToPause;
    account.part = pauses ? 0 : lead > 1 ? 1 / rank.users : 1;
    pausing_ = pausing_ || pauses;
  }
  return !accounts_.empty();
}

std::int64_t UserShares::LimitOf(const Requester& requester, std::int64_t window_bytes) const {
  const auto account = accounts_.find(requester.UserKey());
  if (account == accounts_.end()) return window_bytes;
  return static_cast<std::int64_t>(account->second.part * static_cast<double>(window_bytes));
}

}  // namespace upwell
