// Moves the bytes of one event loop's large messages, and of its bursts, on other threads.
#pragma once

#include <functional>
#include <memory>

#include "base/scope.h"
#include "base/semaphore.h"
#include "base/units.h"
#include "host/socket.h"
#include "host/thread_pool.h"

namespace upwell {

// A connection stays with its loop, which does all its waiting and moves its small messages. When
// the socket is ready for a large one, the loop lends it to a thread for one turn. That thread
// copies and encrypts until the socket would block, and gives it back.
//
// Belongs to one loop, and must outlive its connections.
class BulkMover {
 public:
  // A smaller message takes less time than the trip to another thread and back.
  static constexpr std::size_t kLeastBytes = 256 * kKiB;
  // A turn holds up the connection's other direction, and everyone who waits for a thread.
  static constexpr std::size_t kTurnBytes = 4 * kMiB;

  // Marks a large message as under way, for as long as it lives.
  class Transfer {
   public:
    explicit Transfer(BulkMover& mover) : mover_(mover) { ++mover_.transfers_; }
    Transfer(const Transfer&) = delete;
    Transfer& operator=(const Transfer&) = delete;
    ~Transfer() { --mover_.transfers_; }

   private:
    BulkMover& mover_;
  };

  // Moves some bytes without blocking, after `done` earlier ones. Zero ends the turn.
  using Step = std::function<Result<std::size_t>(std::size_t done)>;

  BulkMover(std::shared_ptr<Mailbox> mailbox, std::size_t cores);

  // From now on the loop has others to answer, and moves no large message itself.
  void StartServing(const Poller& poller);
  // Whether to lend. A caller with one transfer has nothing better to do than to move it.
  bool Pays() const { return cores_ > 1 && (serving_ != nullptr || transfers_ > 1); }
  // Whether a caller's loop had better receive these bytes of a guess itself, which it counts.
  // That costs less than lending, and nobody waits for them unless they keep the loop busy.
  bool HasTimeForGuess(std::size_t bytes);

  // Hold the permit during `Lend`. When threads are short, turns go by the tasks' requesters.
  enum class Direction : std::uint8_t { kSend, kReceive };
  Task<Semaphore::Permit> AwaitTurn(Direction direction);

  // Repeats `step` on another thread, and gives the bytes that it moved. Meanwhile the loop may
  // only shut the socket down. `step` may refer to what the caller owns: cancelling blocks until
  // the step under way has ended.
  Task<Result<std::size_t>> Lend(Socket& socket, Direction direction, Step step);

  // Call before a small read or write. True if the loop has made several already since it was last
  // through its ready tasks. Such calls are then half of its work, and worth lending too.
  bool NoteSmallCall();
  // Whether the loop is so busy that middling messages are worth lending too.
  bool IsPressed() const;
  // Like `Lend`, for a step that moves little. It needs no turn, the socket stays with the poller,
  // and the steps of one burst share a few threads.
  Task<Result<std::size_t>> LendInBurst(Step step);

 private:
  struct Loan;
  struct Burst;

  static Task<Result<std::size_t>> AwaitReturn(std::shared_ptr<Loan> loan);
  Task<> CountRounds();

  const std::shared_ptr<Mailbox> mailbox_;
  const std::size_t cores_;
  const std::shared_ptr<Burst> burst_;
  ThreadPool burst_threads_;  // Its own, so that small calls never wait behind large turns.
  Semaphore send_turns_;
  Semaphore receive_turns_;
  int transfers_ = 0;
  MonotonicTime guesses_end_ = MonotonicTime::min();  // If the loop gave them half of its time.
  const Poller* serving_ = nullptr;
  int small_calls_ = 0;  // In this round of the ready tasks.
  Signal round_began_;
  Scope scope_;
};

}  // namespace upwell
