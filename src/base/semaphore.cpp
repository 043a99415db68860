#include "base/semaphore.h"

#include <algorithm>
#include <numeric>

namespace upwell {
namespace {

constexpr std::int64_t kRankHeadroomDivisor = 4;

}  // namespace

void Semaphore::Permit::GiveBack(std::int64_t amount) {
  amount = std::min(amount, amount_);
  if (owner_ == nullptr || amount == 0) return;
  amount_ -= amount;
  owner_->Count(user_key_, -amount);
  owner_->Grant();
}

Semaphore::Request::Request(Semaphore& semaphore, std::int64_t wanted, MonotonicTime deadline)
    : Entry(CurrentRequester(), wanted, deadline), owner(semaphore) {
  // Under a rule, the credit is only for a user who has a rival.
  const std::int64_t credit = std::max(owner.capacity_, owner.rule_ ? 0 : owner.credit_);
  owner.queue_.Push(*this, credit, owner.credit_);
  owner.Grant();  // It may have overtaken one that does not fit.
}

Semaphore::Request::~Request() {
  if (!is_linked()) return;
  owner.queue_.Remove(*this, false);
  owner.Grant();  // Those behind a cancelled request may fit now.
}

Task<Semaphore::Permit> Semaphore::Acquire(std::int64_t amount, MonotonicTime due) {
  const Requester requester = CurrentRequester();
  if (queue_.empty() && Fits(requester, amount, false)) co_return Take(requester, amount);
  Request request(*this, amount, due);
  if (request.is_linked()) co_await request.granted.Wait();
  co_return std::move(request.permit);
}

std::optional<Semaphore::Permit> Semaphore::TryAcquire(std::int64_t amount) {
  if (!queue_.empty() || held_ + amount > capacity_) return std::nullopt;
  return Take(beside_ == Beside::kAll ? Requester() : CurrentRequester(), amount);
}

void Semaphore::SetCapacity(std::int64_t capacity) {
  capacity_ = capacity;
  Grant();
}

std::int64_t Semaphore::held_down_to(Rank rank) const {
  return std::reduce(held_by_rank_.begin(), held_by_rank_.begin() + Raw(rank) + 1);
}

bool Semaphore::Fits(const Requester& requester, std::int64_t amount, bool owed) const {
  if (rule_) return rule_(requester, amount, owed);
  const auto fits = [&](std::int64_t held, std::int64_t room) {
    return held == 0 || held + amount <= room;
  };
  if (beside_ == Beside::kSameUser) {
    const auto own = held_by_user_.find(requester.UserKey());
    return own == held_by_user_.end() || fits(own->second, capacity_);
  }
  return fits(held_, capacity_) ||
         (beside_ == Beside::kSameOrHigherRank &&
          fits(held_down_to(requester.rank), capacity_ / kRankHeadroomDivisor));
}

Semaphore::Permit Semaphore::Take(const Requester& requester, std::int64_t amount) {
  if (amount != 0) Count(requester.UserKey(), amount);
  return {this, requester.UserKey(), amount};
}

void Semaphore::Count(std::uint64_t user_key, std::int64_t amount) {
  held_ += amount;
  held_by_rank_[Raw(Requester::RankOf(user_key))] += amount;
  if (beside_ == Beside::kSameUser && (held_by_user_[user_key] += amount) == 0)
    held_by_user_.erase(user_key);
}

// Where the room is shared, nobody passes the first in line, or a large request would never fit.
void Semaphore::Grant() {
  const auto fits = [this](const FairQueue::Entry& first) {
    return Fits(first.requester, first.amount, first.owed());
  };
  const bool may_pass = rule_ || beside_ == Beside::kSameUser;
  while (FairQueue::Entry* next =
             queue_.Next([&](const auto& first) { return !may_pass || fits(first); })) {
    if (!may_pass && !fits(*next)) return;
    auto& request = static_cast<Request&>(*next);
    queue_.Remove(request, true);
    request.permit = Take(request.requester, request.amount);
    request.granted.NotifyAll();
  }
}

}  // namespace upwell
