// Puts an event loop's thread to sleep until a socket, a timer or another thread has news.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/signal.h"
#include "host/posix.h"

namespace upwell {

// How other threads reach a loop. Thread-safe, and may outlive the loop.
class Mailbox {
 public:
  explicit Mailbox(Fd doorbell) : doorbell_(std::move(doorbell)) {}

  void Post(std::function<void()> work);
  void RunPosted();

 private:
  Fd doorbell_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
};

// What a poller has learned about one descriptor. Another thread may be using it, and so clears a
// flag before its system call, or it could undo the poller's news.
struct Readiness {
  std::atomic<bool> readable = false;  // Whoever drains the descriptor clears it.
  std::atomic<bool> writable = true;   // Whoever fills it clears it.
  std::atomic<bool> hung_up = false;
  Signal changed;
};

// Everything is registered once, edge-triggered, so a round of the loop costs one system call.
class Poller {
 public:
  static Result<std::unique_ptr<Poller>> Create();

  // `readiness` must stay where it is until `Forget`.
  Status Watch(const Fd& fd, Readiness& readiness);
  void Forget(const Fd& fd);

  // Waits for news, until `wake` at the latest. Then wakes the waiters and runs what was posted.
  void Poll(MonotonicTime wake);

  // Whether the loop has lately worked for longer than it has waited.
  bool busy() const { return backlog_ > kBusyMemory / 4; }

  // `on_turn` hears how long the loop has worked between each two looks for news. It may be empty.
  void ReportTurns(std::function<void(Duration)> on_turn) { on_turn_ = std::move(on_turn); }

  const std::shared_ptr<Mailbox>& mailbox() const { return mailbox_; }

 private:
  static constexpr Duration kBusyMemory = 8ms;

  void RingBy(MonotonicTime wake);

  Fd epoll_;
  Fd timer_;
  MonotonicTime timer_rings_ = kNever;
  Readiness timer_readiness_;
  std::shared_ptr<Mailbox> mailbox_;
  Readiness mailbox_readiness_;
  MonotonicTime woke_;
  Duration backlog_{};  // Work less waiting.
  std::function<void(Duration)> on_turn_;
};

}  // namespace upwell
