#include "host/bulk_mover.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "base/status.h"
#include "host/shared_pools.h"

namespace upwell {
namespace {

// A thread that ends a turn finds the next one queued, and need not wait for the loop.
constexpr std::int64_t kTurnsPerCore = 2;
constexpr std::int64_t kReceivesPerSend = 4;

// What a core takes to receive a byte, and to put it in place.
constexpr Duration kTimePerByte = 1ns;
// A small part of the time that a guess has in hand.
constexpr Duration kLongestGuessBacklog = 32ms;

// Lending a small call costs more processor time than it saves, so it pays only with idle cores.
constexpr std::size_t kLeastCoresForBursts = 16;
constexpr int kSmallCallsPerRound = 3;
// A burst gets one more thread for this many steps that wait.
constexpr std::size_t kWaitingPerThread = 8;
constexpr std::size_t kMaxBurstThreads = 4;
// Waking a thread costs the loop as much as the call that it saves, so one stays awake this long.
constexpr Duration kLinger = 300us;

}  // namespace

struct BulkMover::Loan {
  explicit Loan(const Step& lent) : step(lent) {}

  static void RunAndReturn(std::shared_ptr<Loan> loan, Mailbox& mailbox) {
    loan->Run();
    mailbox.Post([loan = std::move(loan)] { loan->returned.NotifyAll(); });
  }

  void Run() {
    const std::scoped_lock lock(in_use);
    while (!recalled) {
      const Result<std::size_t> moved = step(done);
      failure = moved.status();
      if (!moved.ok() || *moved == 0) return;
      done += *moved;
    }
  }

  const Step& step;  // Gone once it is recalled.
  std::mutex in_use;
  std::atomic<bool> recalled = false;
  std::size_t done = 0;
  Status failure;
  Signal returned;
};

struct BulkMover::Burst {
  // Gives whether another thread is to call `Work`.
  bool Add(std::shared_ptr<Loan> loan) {
    const std::scoped_lock lock(mutex);
    waiting.push_back(std::move(loan));
    any_waiting = true;
    if (threads == kMaxBurstThreads || waiting.size() <= threads * kWaitingPerThread) return false;
    ++threads;
    return true;
  }

  void Work(Mailbox& mailbox) {
    for (;;) {
      const MonotonicTime until = BootTime() + kLinger;
      while (!any_waiting && threads == 1 && BootTime() < until) std::this_thread::yield();
      std::unique_lock lock(mutex);
      if (waiting.empty()) {
        --threads;
        return;
      }
      std::shared_ptr<Loan> loan = std::move(waiting.front());
      waiting.pop_front();
      any_waiting = !waiting.empty();
      lock.unlock();
      Loan::RunAndReturn(std::move(loan), mailbox);
    }
  }

  std::mutex mutex;  // Held to change any of these.
  std::deque<std::shared_ptr<Loan>> waiting;
  std::atomic<bool> any_waiting = false;
  std::atomic<std::size_t> threads = 0;
};

BulkMover::BulkMover(std::shared_ptr<Mailbox> mailbox, std::size_t cores)
    : mailbox_(std::move(mailbox)),
      cores_(cores),
      burst_(std::make_shared<Burst>()),
      burst_threads_("upwell-burst", kMaxBurstThreads),
      send_turns_(kTurnsPerCore * static_cast<std::int64_t>(cores)),
      receive_turns_(send_turns_.capacity()) {}

// A turn sends all that the socket takes, but receives only what has arrived, which is several
// times less. With equal turns, a node's readers would leave its writers a tenth of its bytes.
Task<Semaphore::Permit> BulkMover::AwaitTurn(Direction direction) {
  const std::int64_t all = receive_turns_.capacity();
  send_turns_.SetCapacity(receive_turns_.contended() ? all / kReceivesPerSend : all);
  return (direction == Direction::kSend ? send_turns_ : receive_turns_).Acquire();
}

bool BulkMover::HasTimeForGuess(std::size_t bytes) {
  if (serving_ != nullptr) return false;
  const MonotonicTime now = Now();
  const MonotonicTime begins = std::max(guesses_end_, now);
  guesses_end_ = std::min(begins + 2 * static_cast<std::int64_t>(bytes) * kTimePerByte,
                          now + 2 * kLongestGuessBacklog);
  return guesses_end_ < now + kLongestGuessBacklog;
}

void BulkMover::StartServing(const Poller& poller) {
  if (std::exchange(serving_, &poller) == nullptr) scope_.Spawn(CountRounds());
}

bool BulkMover::IsPressed() const { return cores_ >= kLeastCoresForBursts && serving_->busy(); }

Task<Result<std::size_t>> BulkMover::Lend(Socket& socket, Direction direction, Step step) {
  const auto loan = std::make_shared<Loan>(step);
  // Each packet that arrives would wake the loop in vain.
  const bool leaves_poller = direction == Direction::kReceive;
  if (leaves_poller) socket.LeaveLoop();
  TransferThreads().Submit([loan = loan, mailbox = mailbox_]() mutable {
    Loan::RunAndReturn(std::move(loan), *mailbox);
  });
  Result<std::size_t> moved = co_await AwaitReturn(loan);
  if (leaves_poller) UPWELL_CO_TRY(socket.RejoinLoop());
  co_return moved;
}

bool BulkMover::NoteSmallCall() {
  if (cores_ < kLeastCoresForBursts) return false;
  round_began_.NotifyAll();
  return ++small_calls_ > kSmallCallsPerRound;
}

// A task that is woken runs after all those that were ready.
Task<> BulkMover::CountRounds() {
  for (;; small_calls_ = 0) co_await round_began_.Wait();
}

Task<Result<std::size_t>> BulkMover::LendInBurst(Step step) {
  const auto loan = std::make_shared<Loan>(step);
  if (burst_->Add(loan)) {
    burst_threads_.Submit([burst = burst_, mailbox = mailbox_] { burst->Work(*mailbox); });
  }
  co_return co_await AwaitReturn(loan);
}

Task<Result<std::size_t>> BulkMover::AwaitReturn(std::shared_ptr<Loan> loan) {
  const absl::Cleanup recall = [&] {
    loan->recalled = true;
    const std::scoped_lock lock(loan->in_use);
  };
  co_await loan->returned.Wait();
  UPWELL_CO_TRY(loan->failure);
  co_return loan->done;
}

}  // namespace upwell
