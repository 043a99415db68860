#include "client/cluster/guarded.h"

#include <pthread.h>

#include <array>
#include <atomic>

#include "base/check.h"

namespace upwell {
namespace {

// The thread sanitizer can follow at most 64 locks held at once.
constexpr std::size_t kLockCount = 48;

struct alignas(64) PaddedLock {
  std::mutex lock;
};

constinit std::array<PaddedLock, kLockCount> locks;
constinit std::atomic<std::size_t> locks_handed_out = 0;
constinit thread_local bool holds_lock = false;

void LockAll() {
  for (PaddedLock& padded : locks) padded.lock.lock();
}

void UnlockAll() {
  for (PaddedLock& padded : locks) padded.lock.unlock();
}

[[maybe_unused]] const int kRegistered = pthread_atfork(LockAll, UnlockAll, UnlockAll);

}  // namespace

std::mutex& NextForkSafeLock() { return locks.at(locks_handed_out++ % kLockCount).lock; }

ForkSafeHold::ForkSafeHold(std::mutex& lock) : lock_(lock) {
  UPWELL_CHECK(!std::exchange(holds_lock, true), "one `Guarded` was entered within another");
  lock_.lock();
}

ForkSafeHold::~ForkSafeHold() {
  lock_.unlock();
  holds_lock = false;
}

}  // namespace upwell
