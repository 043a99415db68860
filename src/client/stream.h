// Reads declared boxes in order, fetching a bounded number of bytes ahead.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/client.h"
#include "client/reader.h"
#include "upwell/info.h"

namespace upwell {

// Thread-safe. One client of each process, the stream's fetcher, fetches all of its blocks. A block
// that has arrived may then be taken on any thread.
class BlockStream {
 public:
  using Block = StreamBlock;
  struct Slot;
  // The right to take one block.
  struct Ticket {
    std::shared_ptr<Slot> slot;
    bool arrived = false;
    bool more_to_fetch = false;  // If so, have the fetcher call `FetchAhead`.
  };

  // Waits count in `handle`'s figures, but to the prefetcher the stream is a reader of its own.
  explicit BlockStream(std::shared_ptr<Reader> handle);

  // Follow it with `FetchAhead`.
  Status Declare(std::span<const Box> boxes);
  // Announces the boxes that are new, and starts the fetches that there is room for.
  void FetchAhead(Client& fetcher);
  // Tells the owners that the remaining boxes will not be read.
  void Withdraw(Client& fetcher);

  // The next box's turn. Fails if none is declared.
  Result<Ticket> Claim();
  // Gives the block if that takes no I/O: it has arrived, and is a snapshot's.
  std::optional<Block> TakeNow(const Ticket& ticket);
  // `client` must be the fetcher unless the block has arrived. Outside a snapshot, the block and
  // the array's known shape are as fresh as a read that began at the claim.
  Task<Result<Block>> Take(Client& client, Ticket ticket);

  // Claims and takes a few small blocks, as far as `TakeNow` would give them.
  struct Batch {
    std::vector<Block> blocks;
    bool more_to_fetch = false;
  };
  Batch TakeArrived();

  // Claims and takes.
  Task<Result<Block>> Next(Client& fetcher);

 private:
  struct Queues;

  static void FetchAhead(Client& fetcher, const std::shared_ptr<Reader>& reader,
                         const std::shared_ptr<Guarded<Queues>>& shared);
  static Task<> FetchFirst(Client& fetcher, std::shared_ptr<Reader> reader,
                           std::shared_ptr<Slot> slot, std::weak_ptr<Guarded<Queues>> shared);
  bool IsFinal(const Slot& slot) const;
  Block Deliver(Slot& slot, Duration waited);

  const std::shared_ptr<Reader> handle_;
  const std::shared_ptr<Reader> reader_;
  const std::shared_ptr<Guarded<Queues>> queues_;
};

}  // namespace upwell
