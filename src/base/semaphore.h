// A bound on something that tasks share, such as bytes in flight.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/fair_queue.h"
#include "base/ids.h"
#include "base/signal.h"

namespace upwell {

// Serves the tasks that wait in the order of a `FairQueue`, by their requesters. A request above
// the whole capacity is granted when nothing else is held, so it is slow but never stuck. Must
// outlive its permits. Not thread-safe.
class Semaphore {
 public:
  // Whose permits a request must find room beside.
  enum class Beside : std::uint8_t {
    kAll,
    kSameUser,  // Each user has the capacity to itself, in each rank.
    // Lower ranks cannot keep a rank from a quarter of the capacity, which then comes on top.
    kSameOrHigherRank,
  };
  // Whether a request may be granted now. See `FairQueue::Entry::owed`.
  using Rule = std::function<bool(const Requester&, std::int64_t amount, bool owed)>;

  // Gives its amount back when it is destroyed.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : owner_(std::exchange(other.owner_, nullptr)),
          user_key_(other.user_key_),
          amount_(other.amount_) {}
    Permit& operator=(Permit&& other) noexcept {
      std::swap(owner_, other.owner_);
      std::swap(user_key_, other.user_key_);
      std::swap(amount_, other.amount_);
      return *this;
    }
    ~Permit() { GiveBack(amount_); }

    // Gives back up to this much now.
    void GiveBack(std::int64_t amount);

   private:
    friend class Semaphore;
    Permit(Semaphore* owner, std::uint64_t user_key, std::int64_t amount)
        : owner_(owner), user_key_(user_key), amount_(amount) {}

    Semaphore* owner_ = nullptr;
    std::uint64_t user_key_ = 0;
    std::int64_t amount_ = 0;
  };

  // A user who was away may catch up by the capacity, or by `credit` if that is more.
  explicit Semaphore(std::int64_t capacity, Beside beside = Beside::kAll, std::int64_t credit = 0)
      : capacity_(capacity), credit_(credit), beside_(beside) {}
  // The rule takes the capacity's place, and those whom it refuses are passed over. It is asked
  // anew at each change of permits or capacity.
  Semaphore(std::int64_t capacity, Rule rule, std::int64_t credit)
      : capacity_(capacity), credit_(credit), rule_(std::move(rule)) {}

  Task<Permit> Acquire(std::int64_t amount = 1, MonotonicTime due = MonotonicTime::min());
  // Gives nothing instead of waiting, and never goes over the capacity.
  std::optional<Permit> TryAcquire(std::int64_t amount);
  // Permits that are held stay valid.
  void SetCapacity(std::int64_t capacity);

  std::int64_t held() const { return held_; }
  std::int64_t held_by(Rank rank) const { return held_by_rank_[Raw(rank)]; }
  // By that rank and those above it.
  std::int64_t held_down_to(Rank rank) const;
  std::int64_t capacity() const { return capacity_; }
  bool contended() const { return !queue_.empty(); }

 private:
  struct Request : FairQueue::Entry {
    Request(Semaphore& semaphore, std::int64_t wanted, MonotonicTime deadline);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    Semaphore& owner;
    Permit permit;
    Signal granted;
  };

  bool Fits(const Requester& requester, std::int64_t amount, bool owed) const;
  Permit Take(const Requester& requester, std::int64_t amount);
  void Count(std::uint64_t user_key, std::int64_t amount);
  void Grant();

  std::int64_t capacity_;
  std::int64_t credit_ = 0;
  Beside beside_ = Beside::kAll;
  Rule rule_;
  std::int64_t held_ = 0;
  std::array<std::int64_t, kRanks> held_by_rank_{};
  std::map<std::uint64_t, std::int64_t> held_by_user_;  // By `UserKey`. Only with `kSameUser`.
  FairQueue queue_;
};

}  // namespace upwell
