#include "host/thread_pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <csignal>
#include <ctime>
#include <system_error>

namespace upwell {
namespace {

constexpr std::size_t kLastingIdleThreads = 4;
constexpr std::time_t kLongestIdleS = 2;

// Under `ulimit -v`, threads must leave room for the cells. Each takes its stack at once, and its
// arena only once it runs, so those that exist count too.
bool HasAddressesFor(std::size_t threads) {
  constexpr std::size_t kSpareBytes = std::size_t{512} << 20U;
  constexpr std::size_t kThreadBytes = std::size_t{128} << 20U;
  const std::size_t bytes = kSpareBytes + threads * kThreadBytes;
  void* const room = mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return room != MAP_FAILED && munmap(room, bytes) == 0;
}

}  // namespace

ThreadPool::ThreadPool(const char* name, std::size_t max_threads)
    : name_(name), max_threads_(max_threads) {
  sem_init(&waiting_work_, /*pshared=*/0, /*value=*/0);
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  for (std::size_t i = 0; i < threads_.size(); ++i) sem_post(&waiting_work_);
  for (std::thread& thread : threads_) thread.join();
  sem_destroy(&waiting_work_);
}

void ThreadPool::Submit(std::function<void()> work) {
  std::unique_lock lock(mutex_);
  if (queue_.size() >= idle_ && threads_.size() < max_threads_) TryToStartThread();
  if (threads_.empty()) {
    lock.unlock();
    work();
    return;
  }
  queue_.push_back(std::move(work));
  lock.unlock();
  sem_post(&waiting_work_);
}

void ThreadPool::TryToStartThread() {
  if (!threads_.empty() && !HasAddressesFor(threads_.size())) return;
  const auto self = threads_.emplace(threads_.end());
  try {
    *self = std::thread([this, self] { Work(self); });
  } catch (const std::system_error&) {
    threads_.erase(self);
  }
}

void ThreadPool::Work(std::list<std::thread>::iterator self) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  pthread_setname_np(pthread_self(), name_);

  std::unique_lock lock(mutex_);
  while (true) {
    const bool lasts = ++idle_ <= kLastingIdleThreads;
    lock.unlock();
    timespec until{};
    clock_gettime(CLOCK_REALTIME, &until);
    until.tv_sec += kLongestIdleS;
    const int failed = lasts ? sem_wait(&waiting_work_) : sem_timedwait(&waiting_work_, &until);
    lock.lock();
    --idle_;
    if (stopping_) return;
    if (failed != 0) {
      if (lasts || !queue_.empty() || idle_ < kLastingIdleThreads) continue;
      self->detach();
      threads_.erase(self);
      return;
    }
    std::function<void()> work = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    work();
    work = nullptr;
    lock.lock();
  }
}

}  // namespace upwell
