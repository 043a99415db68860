// State that the threads of one process share, under locks that a fork cannot leave held.
#pragma once

#include <mutex>
#include <utility>

namespace upwell {

// One of a fixed set of locks, all of which `fork` takes first and frees on both sides.
std::mutex& NextForkSafeLock();

// Holds one of them. A thread that took a second would deadlock now and then, so that fails a
// check.
class ForkSafeHold {
 public:
  explicit ForkSafeHold(std::mutex& lock);
  ForkSafeHold(const ForkSafeHold&) = delete;
  ForkSafeHold& operator=(const ForkSafeHold&) = delete;
  ~ForkSafeHold();

 private:
  std::mutex& lock_;
};

// Unrelated values share locks, so `use` must be brief, and must not enter another `Guarded`,
// not even through a destructor.
template <typename T>
class Guarded {
 public:
  template <typename... Args>
  explicit Guarded(Args&&... args) : value_(std::forward<Args>(args)...) {}

  template <typename Use>
  auto With(Use use) const {
    const ForkSafeHold hold(lock_);
    return use(value_);
  }

 private:
  std::mutex& lock_ = NextForkSafeLock();
  mutable T value_;
};

}  // namespace upwell
