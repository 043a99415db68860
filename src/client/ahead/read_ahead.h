// Reads whose cells were fetched before they were asked for: guessed by a handle's model, or
// declared to a stream. Each is as fresh as any other read.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/ahead/ahead_queue.h"
#include "upwell/info.h"

namespace upwell {

struct AheadState;

// Ends a read with cells that came early. Requires an `out` of their size.
ReadInfo Deliver(StreamBlock block, std::span<std::byte> out, const ReadOptions& options);

// Thread-safe. Every `now` must be read from the fetcher's clock after the caller's read began.
class ReadAhead {
 public:
  using Block = StreamBlock;
  enum class Kind : std::uint8_t { kGuessed, kDeclared };
  // The right to read one box.
  struct Ticket {
    std::shared_ptr<Slice> slice;  // Null for a box that was not guessed.
    bool needs_fetcher = false;    // Its cells are on their way, and only the fetcher can wait.
    bool started = false;
  };

  // Reads count in `handle`'s figures, but to the nodes a stream is a reader of its own.
  ReadAhead(std::shared_ptr<Reader> handle, Kind kind, std::unique_ptr<Fetcher> fetcher);
  ReadAhead(const ReadAhead&) = delete;
  ReadAhead& operator=(const ReadAhead&) = delete;
  ~ReadAhead();

  // A read first tries to take its cells now, which needs no I/O and never waits. If that gives
  // nothing, and so has changed nothing, it claims a ticket and goes on with that on some client.

  // These three are for guesses. `room_bytes` is the size of the caller's buffer, if it has one.
  std::optional<Block> TakeNow(const Box& box, std::optional<std::int64_t> room_bytes,
                               const ReadOptions& options, MonotonicTime now);
  Ticket Claim(const Box& box, MonotonicTime now);
  Task<Result<ReadInfo>> Read(Client& client, Ticket ticket, Box box, std::span<std::byte> out,
                              ReadOptions options);

  // These four are for a stream. The block must fit in `room_bytes`, if given, and takes from that.
  Status Declare(std::span<const Box> boxes, MonotonicTime now);
  std::optional<Block> TakeNextNow(FreshShape shape, MonotonicTime now,
                                   std::int64_t* room_bytes = nullptr);
  // Fails if no box is left.
  Result<Ticket> ClaimNext(MonotonicTime now);
  Task<Result<Block>> Take(Client& client, Ticket ticket, FreshShape shape);

 private:
  class Waiting;

  Task<Result<ReadInfo>> ReadPlainly(Client& client, const Box& box, std::span<std::byte> out,
                                     Version shape_version);
  template <typename Fits>
  std::optional<Block> TakeIf(const Box* box, FreshShape shape, MonotonicTime now, Fits fits);
  bool IsCurrent(const Slice& slice, const KnownArray::Facts& facts, FreshShape shape) const;
  Task<Status> Refresh(Client& client, Slice& slice, const Hint& hint, FreshShape shape);
  void Score(std::optional<GuessRecord::Footing> footing, bool right) const;

  const std::shared_ptr<AheadState> state_;
};

}  // namespace upwell
