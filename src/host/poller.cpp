#include "host/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <cerrno>

#include "base/check.h"
#include "base/status.h"

namespace upwell {
namespace {

constexpr int kMaxEventsPerPoll = 256;

bool Register(const Fd& epoll, const Fd& fd, std::uint32_t events, Readiness& readiness) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = &readiness}};
  return epoll_ctl(epoll.get(), EPOLL_CTL_ADD, fd.get(), &event) == 0;
}

}  // namespace

void Mailbox::Post(std::function<void()> work) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(work));
  if (posted_.size() > 1) return;
  lock.unlock();
  eventfd_write(doorbell_.get(), 1);  // Each write is an edge, so nobody has to read it.
}

void Mailbox::RunPosted() {
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> batch = std::exchange(posted_, {});
  lock.unlock();
  for (const auto& work : batch) work();
}

Result<std::unique_ptr<Poller>> Poller::Create() {
  auto poller = std::make_unique<Poller>();
  poller->epoll_ = Fd(epoll_create1(EPOLL_CLOEXEC));
  poller->timer_ = Fd(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  Fd doorbell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!poller->epoll_.valid() || !poller->timer_.valid() || !doorbell.valid() ||
      !Register(poller->epoll_, poller->timer_, EPOLLIN, poller->timer_readiness_) ||
      !Register(poller->epoll_, doorbell, EPOLLIN, poller->mailbox_readiness_)) {
    return SystemError(Code::kUnavailable, "create an event loop");
  }
  poller->mailbox_ = std::make_shared<Mailbox>(std::move(doorbell));
  return poller;
}

Status Poller::Watch(const Fd& fd, Readiness& readiness) {
  if (Register(epoll_, fd, EPOLLIN | EPOLLOUT | EPOLLRDHUP, readiness)) return {};
  return SystemError(Code::kUnavailable, "watch a socket");
}

// Closing is not enough: a forked child's copy would keep the descriptor registered.
void Poller::Forget(const Fd& fd) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, fd.get(), nullptr); }

void Poller::Poll(MonotonicTime wake) {
  const MonotonicTime began = BootTime();
  const bool wait = wake > began;
  backlog_ = std::min(backlog_ + (began - woke_), kBusyMemory);
  if (on_turn_ && woke_ != MonotonicTime{}) on_turn_(began - woke_);
  if (wait) RingBy(wake);

  std::array<epoll_event, kMaxEventsPerPoll> events;
  int count = epoll_wait(epoll_.get(), events.data(), kMaxEventsPerPoll, wait ? -1 : 0);
  // A process that was stopped must see what arrived meanwhile before its deadlines fire.
  if (count < 0 && errno == EINTR) {
    count = epoll_wait(epoll_.get(), events.data(), kMaxEventsPerPoll, 0);
  }
  UPWELL_CHECK(count >= 0, "epoll_wait failed with errno {}", errno);
  woke_ = wait ? BootTime() : began;
  backlog_ = std::max(backlog_ - (woke_ - began), Duration{});

  for (const epoll_event& event : std::span(events).first(count)) {
    auto& readiness = *static_cast<Readiness*>(event.data.ptr);
    if ((event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) readiness.hung_up = true;
    if ((event.events & EPOLLIN) != 0) readiness.readable = true;
    if ((event.events & EPOLLOUT) != 0) readiness.writable = true;
    readiness.changed.NotifyAll();
  }
  if (timer_readiness_.readable.exchange(false)) timer_rings_ = kNever;
  if (mailbox_readiness_.readable.exchange(false)) mailbox_->RunPosted();
}

// The timer only ever moves earlier. Most deadlines are cancelled, and each is later than the one
// before, so this trades a system call for every request against one idle wake for every timeout.
void Poller::RingBy(MonotonicTime wake) {
  if (wake >= timer_rings_) return;
  timer_rings_ = wake;
  const Duration time = wake.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace upwell
