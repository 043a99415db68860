// A bound on something that tasks share, such as bytes in flight.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "base/fair_queue.h"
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
    kSameUser,          // Each user has the capacity to itself, in each rank.
    kSameOrHigherRank,  // No request waits for the permits of a lower rank.
  };

  // Gives its amount back when it is destroyed.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept
        : owner_(std::exchange(other.owner_, nullptr)),
          group_(other.group_),
          amount_(other.amount_) {}
    Permit& operator=(Permit&& other) noexcept {
      std::swap(owner_, other.owner_);
      std::swap(group_, other.group_);
      std::swap(amount_, other.amount_);
      return *this;
    }
    ~Permit() { GiveBack(amount_); }

    // Gives back up to this much now.
    void GiveBack(std::int64_t amount);

   private:
    friend class Semaphore;
    Permit(Semaphore* owner, std::uint64_t group, std::int64_t amount)
        : owner_(owner), group_(group), amount_(amount) {}

    Semaphore* owner_ = nullptr;
    std::uint64_t group_ = 0;
    std::int64_t amount_ = 0;
  };

  // A user who was away may catch up by the capacity, or by `credit` if that is more.
  explicit Semaphore(std::int64_t capacity, Beside beside = Beside::kAll, std::int64_t credit = 0)
      : capacity_(capacity), credit_(credit), beside_(beside) {}

  Task<Permit> Acquire(std::int64_t amount = 1);
  // Gives nothing instead of waiting, and never goes over the capacity.
  std::optional<Permit> TryAcquire(std::int64_t amount);
  // Permits that are held stay valid.
  void SetCapacity(std::int64_t capacity);
  // Requests of a lower rank wait, whatever room there is.
  void ServeDownTo(Rank rank);
  // A user who would hold more than `limit_of` gives is passed over, but any limit above zero
  // allows one permit. The limits are looked at anew at each change of permits or capacity. Not for
  // `Beside::kAll`.
  void LimitUsers(std::function<std::int64_t(const Requester&)> limit_of);

  std::int64_t held() const { return held_; }
  std::int64_t capacity() const { return capacity_; }
  bool contended() const { return !queue_.empty(); }

 private:
  struct Request : FairQueue::Entry {
    Request(Semaphore& semaphore, std::int64_t wanted);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    Semaphore& owner;
    Permit permit;
    Signal granted;
  };

  bool IsWithinOwnLimit(const Requester& requester, std::int64_t amount) const;
  bool Fits(const Requester& requester, std::int64_t amount) const;
  Permit Take(const Requester& requester, std::int64_t amount);
  void Grant();

  std::int64_t capacity_;
  std::int64_t credit_;
  Beside beside_;
  std::function<std::int64_t(const Requester&)> limit_of_;
  Rank lowest_served_ = Rank::kLow;
  std::int64_t held_ = 0;
  std::map<std::uint64_t, std::int64_t> held_by_group_;  // By `UserKey`. Empty with `kAll`.
  FairQueue queue_;
};

}  // namespace upwell
