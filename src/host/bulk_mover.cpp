#include "host/bulk_mover.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <mutex>

#include "base/status.h"
#include "host/shared_pools.h"

namespace upwell {
namespace {

// A thread that ends a turn finds the next one queued, and need not wait for the loop.
constexpr std::int64_t kTurnsPerCore = 2;
constexpr std::int64_t kReceivesPerSend = 4;

struct Loan {
  void Run(const BulkMover::Step& step) {
    const std::scoped_lock lock(in_use);
    while (!recalled) {
      const Result<std::size_t> moved = step(done);
      failure = moved.status();
      if (!moved.ok() || *moved == 0) return;
      done += *moved;
    }
  }

  std::mutex in_use;
  std::atomic<bool> recalled = false;
  std::size_t done = 0;
  Status failure;
  Signal returned;
};

}  // namespace

BulkMover::BulkMover(std::shared_ptr<Mailbox> mailbox, std::size_t cores)
    : mailbox_(std::move(mailbox)),
      cores_(cores),
      send_turns_(kTurnsPerCore * static_cast<std::int64_t>(cores)),
      receive_turns_(send_turns_.capacity()) {}

// A turn sends all that the socket takes, but receives only what has arrived, which is several
// times less. With equal turns, a node's readers would leave its writers a tenth of its bytes.
Task<Semaphore::Permit> BulkMover::AwaitTurn(Direction direction) {
  const std::int64_t all = receive_turns_.capacity();
  send_turns_.SetCapacity(receive_turns_.contended() ? all / kReceivesPerSend : all);
  return (direction == Direction::kSend ? send_turns_ : receive_turns_).Acquire();
}

Task<Result<std::size_t>> BulkMover::Lend(Socket& socket, Step step) {
  const auto loan = std::make_shared<Loan>();
  const absl::Cleanup recall = [&] {
    loan->recalled = true;
    const std::scoped_lock lock(loan->in_use);
  };
  socket.LeaveLoop();
  TransferThreads().Submit([loan = loan, &step, mailbox = mailbox_]() mutable {
    loan->Run(step);
    mailbox->Post([loan = std::move(loan)] { loan->returned.NotifyAll(); });
  });
  co_await loan->returned.Wait();
  UPWELL_CO_TRY(socket.RejoinLoop());
  UPWELL_CO_TRY(loan->failure);
  co_return loan->done;
}

}  // namespace upwell
