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
  owner.queue_.Push(*this, owner.capacity_);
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

std::uint64_t Semaphore::GroupOf(const Requester& requester) const {
  const std::uint64_t rank = static_cast<std::uint8_t>(requester.rank);
  return beside_ == Beside::kSameUser ? rank << 32 | requester.user : rank;
}

bool Semaphore::Fits(const Requester& requester, std::int64_t amount) const {
  if (requester.rank > lowest_served_) return false;
  std::int64_t held = held_;
  if (beside_ == Beside::kSameUser) {
    const auto own = held_by_group_.find(GroupOf(requester));
    held = own == held_by_group_.end() ? 0 : own->second;
  } else {
    for (const auto& [rank, of_rank] : held_by_group_) {
      if (rank > GroupOf(requester)) held -= of_rank;
    }
  }
  return held == 0 || held + amount <= capacity_;
}

Semaphore::Permit Semaphore::Take(const Requester& requester, std::int64_t amount) {
  held_ += amount;
  if (beside_ != Beside::kAll && amount != 0) held_by_group_[GroupOf(requester)] += amount;
  return {this, GroupOf(requester), amount};
}

// Where the room is shared, nobody passes the first in line, or a large request would never fit.
void Semaphore::Grant() {
  const auto fits = [this](const FairQueue::Entry& next) {
    return Fits(next.requester, next.amount);
  };
  while (FairQueue::Entry* next = queue_.Next([&](const FairQueue::Entry& first) {
    return beside_ != Beside::kSameUser || fits(first);
  })) {
    if (!fits(*next)) return;
    auto& request = static_cast<Request&>(*next);
    queue_.Remove(request, true);
    request.permit = Take(request.requester, request.amount);
    request.granted.NotifyAll();
  }
}

}  // namespace upwell
