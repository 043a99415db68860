// The ready queue and timers of one thread of tasks. A runtime supplies the clock and drives it.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>

#include "base/requester.h"
#include "base/task.h"
#include "base/time.h"

namespace upwell {

class Scheduler;

// One suspended coroutine, which resumes when it is woken or at its deadline. It lives in that
// coroutine's frame, and leaves every queue when it is destroyed. `co_await` gives whether it was
// woken.
class Waiter {
  using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
  boost::intrusive::list_member_hook<AutoUnlink> queue_hook_;
  boost::intrusive::set_member_hook<AutoUnlink> timer_hook_;

 public:
  using Queue = boost::intrusive::list<
      Waiter, boost::intrusive::member_hook<Waiter, decltype(queue_hook_), &Waiter::queue_hook_>,
      boost::intrusive::constant_time_size<false>>;

  // Waits in `queue`, which may be null.
  Waiter(Queue* queue, MonotonicTime deadline) : queue_(queue), deadline_(deadline) {}
  Waiter(const Waiter&) = delete;
  Waiter& operator=(const Waiter&) = delete;

  // Moves to its scheduler's ready queue. It never resumes inside this call.
  void Wake() { MakeReady(true); }

  bool await_ready() const noexcept { return false; }
  void await_suspend(std::coroutine_handle<> coroutine);
  bool await_resume() const noexcept { return woken_; }

  bool operator<(const Waiter& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Scheduler;
  using Timers = boost::intrusive::multiset<
      Waiter, boost::intrusive::member_hook<Waiter, decltype(timer_hook_), &Waiter::timer_hook_>,
      boost::intrusive::constant_time_size<false>>;

  void MakeReady(bool woken);

  Queue* queue_;
  MonotonicTime deadline_;
  Scheduler* scheduler_ = nullptr;
  std::coroutine_handle<> coroutine_;
  Requester requester_;
  bool woken_ = false;
};

// Not thread-safe: one thread at a time drives it, and wakes its waiters.
class Scheduler {
 public:
  // Makes a scheduler the current one, for code that spawns or wakes tasks from outside a task.
  class Enter {
   public:
    explicit Enter(Scheduler& scheduler);
    Enter(const Enter&) = delete;
    Enter& operator=(const Enter&) = delete;
    ~Enter();

   private:
    Scheduler* previous_;
  };

  Scheduler() = default;
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  virtual ~Scheduler() = default;

  // The scheduler of the running task.
  static Scheduler& Current();

  virtual MonotonicTime Now() const = 0;

  // Of the running task. It follows the task through its suspensions.
  Requester& requester() { return requester_; }

  // Resumes the tasks that are ready or due, and those that they wake, in order. Returns after a
  // bounded number, so that the driver can poll for I/O.
  void RunReady();

  // Adds to a count that each call of `RunReady` starts anew, and gives it. Tasks use it to see how
  // much they have done between them since the driver last polled.
  std::int64_t CountWork(std::int64_t bytes) { return round_work_bytes_ += bytes; }

  // When `RunReady` next has work: `MonotonicTime::min()` if now, `kNever` if none is in sight.
  MonotonicTime NextWake() const;

  // The time so far in which this thread had work but was not running, as in a job that was
  // suspended. Only gaps of a quarter of a second or more count. Call it from a task.
  Duration Absence();

 private:
  friend class Waiter;

  Waiter::Queue ready_;
  Waiter::Timers timers_;
  Requester requester_;
  MonotonicTime due_ = kNever;  // Since when it should have been running.
  Duration absence_{};
  std::int64_t round_work_bytes_ = 0;
};

inline MonotonicTime Now() { return Scheduler::Current().Now(); }

inline Requester CurrentRequester() { return Scheduler::Current().requester(); }

// Awaits `task` as the work of `requester`.
template <typename T>
Task<T> OnBehalfOf(Requester requester, Task<T> task) {
  // No destructor restores it, since a cancellation runs those inside another task.
  const Requester own = std::exchange(Scheduler::Current().requester(), requester);
  if constexpr (std::is_void_v<T>) {
    co_await task;
    Scheduler::Current().requester() = own;
  } else {
    T result = co_await task;
    Scheduler::Current().requester() = own;
    co_return result;
  }
}

inline Waiter SleepUntil(MonotonicTime time) { return {nullptr, time}; }
inline Waiter Sleep(Duration duration) { return SleepUntil(Now() + duration); }
// Lets other tasks and I/O run first.
inline Waiter Yield() { return Sleep(0ns); }

}  // namespace upwell
