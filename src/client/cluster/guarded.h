// State that the threads of one process share, under locks that a fork cannot leave held.
#pragma once

#include <mutex>
#include <utility>

namespace upwell {

// One of a fixed set of locks, all of which `fork` takes first and frees on both sides.
std::mutex& NextForkSafeLock();

// Unrelated values share locks, so `use` must be brief, and must not enter another `Guarded`,
// not even through a destructor.
template <typename T>
class Guarded {
 public:
  template <typename... Args>
  explicit Guarded(Args&&... args) : value_(std::forward<Args>(args)...) {}

  template <typename Use>
  auto With(Use use) const {
    const std::scoped_lock hold(lock_);
    return use(value_);
  }

 private:
  std::mutex& lock_ = NextForkSafeLock();
  mutable T value_;
};

}  // namespace upwell
