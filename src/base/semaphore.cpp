#include "base/semaphore.h"

#include <algorithm>

namespace upwell {

void Semaphore::Permit::GiveBack(std::int64_t amount) {
  amount = std::min(amount, amount_);
  if (owner_ == nullptr || amount == 0) return;
  amount_ -= amount;
  owner_->held_ -= amount;
  if (owner_->beside_ != Beside::kAll && (owner_->held_by_group_[group_] -= amount) == 0) {
    owner_->held_by_group_.erase(group_);
  }
  owner_->Grant();
}

Semaphore::Request::Request(Semaphore& semaphore, std::int64_t wanted)
    : Entry(CurrentRequester(), wanted), owner(semaphore) {
  owner.queue_.Push(*this, std::max(owner.capacity_, owner.credit_));
  owner.Grant();  // It may have overtaken one that does not fit.
}

Semaphore::Request::~Request() {
  if (!is_linked()) return;
  owner.queue_.Remove(*this, false);
  owner.Grant();  // Those behind a cancelled request may fit now.
}

Task<Semaphore::Permit> Semaphore::Acquire(std::int64_t amount) {
  const Requester requester = CurrentRequester();
  if (queue_.empty() && Fits(requester, amount)) co_return Take(requester, amount);
  Request request(*this, amount);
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

void Semaphore::ServeDownTo(Rank rank) {
  lowest_served_ = rank;
  Grant();
}

void Semaphore::LimitUsers(std::function<std::int64_t(const Requester&)> limit_of) {
  limit_of_ = std::move(limit_of);
}

bool Semaphore::IsWithinOwnLimit(const Requester& requester, std::int64_t amount) const {
  const auto own = held_by_group_.find(requester.UserKey());
  if (own == held_by_group_.end()) return !limit_of_ || limit_of_(requester) > 0;
  if (beside_ == Beside::kSameUser && own->second + amount > capacity_) return false;
  return !limit_of_ || own->second + amount <= limit_of_(requester);
}

bool Semaphore::Fits(const Requester& requester, std::int64_t amount) const {
  if (requester.rank > lowest_served_ || !IsWithinOwnLimit(requester, amount)) return false;
  if (beside_ == Beside::kSameUser) return true;
  std::int64_t held = held_;
  for (const auto& [user, of_user] : held_by_group_) {
    if (Requester::RankOf(user) > requester.rank) held -= of_user;
  }
  return held == 0 || held + amount <= capacity_;
}

Semaphore::Permit Semaphore::Take(const Requester& requester, std::int64_t amount) {
  held_ += amount;
  if (beside_ != Beside::kAll && amount != 0) held_by_group_[requester.UserKey()] += amount;
  return {this, requester.UserKey(), amount};
}

// Where the room is shared, nobody passes the first in line, or a large request would never fit.
void Semaphore::Grant() {
  Rank passed_over = Rank::kLow;  // What a user may not take is not left to a lower rank.
  const auto eligible = [&](const FairQueue::Entry& first) {
    if (first.requester.rank > passed_over) return false;
    if (IsWithinOwnLimit(first.requester, first.amount)) return true;
    if (beside_ != Beside::kSameUser) passed_over = first.requester.rank;
    return false;
  };
  while (FairQueue::Entry* next = queue_.Next(eligible)) {
    if (!Fits(next->requester, next->amount)) return;
    auto& request = static_cast<Request&>(*next);
    queue_.Remove(request, true);
    request.permit = Take(request.requester, request.amount);
    request.granted.NotifyAll();
  }
}

}  // namespace upwell
