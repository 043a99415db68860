#include "base/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace upwell {
namespace {

constexpr int kMaxResumesPerRound = 256;
constexpr Duration kShortestAbsence = 250ms;

thread_local Scheduler* current = nullptr;

}  // namespace

void Waiter::await_suspend(std::coroutine_handle<> coroutine) {
  coroutine_ = coroutine;
  scheduler_ = &Scheduler::Current();
  requester_ = scheduler_->requester_;
  if (queue_ != nullptr) queue_->push_back(*this);
  if (deadline_ != kNever) scheduler_->timers_.insert(*this);
}

void Waiter::MakeReady(bool woken) {
  woken_ = woken;
  queue_hook_.unlink();
  timer_hook_.unlink();
  scheduler_->ready_.push_back(*this);
}

Scheduler::Enter::Enter(Scheduler& scheduler) : previous_(std::exchange(current, &scheduler)) {}

Scheduler::Enter::~Enter() { current = previous_; }

Scheduler& Scheduler::Current() {
  UPWELL_CHECK(current != nullptr, "no scheduler runs on this thread");
  return *current;
}

void Scheduler::RunReady() {
  const Enter enter(*this);
  round_work_bytes_ = 0;
  due_ = timers_.empty() ? kNever : std::max(due_, timers_.begin()->deadline_);
  Absence();
  while (!timers_.empty() && timers_.begin()->deadline_ <= due_) timers_.begin()->MakeReady(false);
  for (int resumed = 0; resumed < kMaxResumesPerRound && !ready_.empty(); ++resumed) {
    const std::coroutine_handle<> coroutine = ready_.front().coroutine_;
    requester_ = ready_.front().requester_;
    ready_.pop_front();
    coroutine.resume();
  }
  requester_ = {};
  Absence();
}

Duration Scheduler::Absence() {
  const MonotonicTime now = Now();
  if (now > due_ && now - due_ >= kShortestAbsence) absence_ += now - due_;
  due_ = now;
  return absence_;
}

MonotonicTime Scheduler::NextWake() const {
  if (!ready_.empty()) return MonotonicTime::min();
  return timers_.empty() ? kNever : timers_.begin()->deadline_;
}

}  // namespace upwell
