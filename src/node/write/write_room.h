// Keeps large writes from filling a disk with parts that wait for each other.
#pragma once

#include <array>
#include <map>

#include "node/common/reserves.h"
#include "node/replica/appender.h"
#include "node/write/held_parts.h"
#include "node/write/piece_store.h"
#include "rpc/reply.h"
#include "wire/messages.pb.h"
#include "wire/room_methods.h"

namespace upwell {

// A large write gets room for all its pieces on this node at once, or none. If there is none, its
// client lets go of the other members, and then waits at each in the order of their ids, so no
// two writes wait for each other. The last of the journal is left to small writes. A write of
// many small pieces takes as large a part of the room as it does of the memory that tracks them.
// Writers of lower ranks leave the `Reserves` free, and wait while a higher rank does.
//
// While room is short, the write of a client that has fallen silent is given up in the log. Room
// decides only who waits: no promise rests on it.
class WriteRoom {
 public:
  WriteRoom(const LogView& log, Counters& counters, Appender& appender, PieceStore& pieces);

  // Call before a message's pieces are stored, and keep what it gives until they are. That is null
  // for a small write. Fails with kNoSpace if the write must give way.
  Result<std::shared_ptr<void>> Enter(const pb::StageRequest& request, std::int64_t bytes,
                                      std::int64_t count);
  // Fails with kNoSpace if a small write would take what its rank must leave.
  Status CheckReserves(std::int64_t bytes, std::int64_t count);

  // All of these go by the rank of the task's requester.
  std::int64_t most_bytes_per_write();
  std::int64_t most_pieces_per_write() const { return pieces_.capacity_count() / 4 * 3; }

  // What a large write must leave free even with its room, which does not count padding.
  std::int64_t untouchable_bytes() const;

  Answered<ReserveMethod> Reserve(const pb::ReserveRequest& request);

  HeldParts& held_parts() { return held_parts_; }

 private:
  struct Write {
    bool prepared = false;  // Its process may end before it commits.
    MonotonicTime heard_at;
    int calls = 0;                          // Under way here.
    std::optional<Semaphore::Permit> room;  // For the pieces that have yet to come.
    Signal granted;
    Scope queueing;
  };

  // The room of one rank's large writes.
  struct Lane {
    Semaphore room{1};
    Semaphore::Permit never_empty = room.TryAcquire(1).value();  // Or it would grant too much.
  };

  Semaphore& RoomOfRequester();
  std::int64_t BytesLeftBy(Rank rank);
  // Whether it leaves the reserves even with a write that could not fit beside them.
  bool IsConfined(Rank rank);
  void Expect(std::int64_t bytes);
  Status NoteFull();
  std::int64_t RoomFor(std::int64_t bytes, std::int64_t count) const;
  std::shared_ptr<Write> Add(WriteId id, bool prepared);
  Task<> Queue(Write& write, std::int64_t bytes);
  void Measure();
  Task<> Watch();
  Task<> GiveUpSilent();

  const LogView& log_;
  Appender& appender_;
  PieceStore& pieces_;
  std::int64_t& given_up_;
  Reserves reserves_{log_.state().users};
  std::array<Lane, kRanks> lanes_;
  double bloat_ = 1;  // The journal's bytes for each byte of cells.
  std::int64_t free_bytes_ = 0;
  std::uint64_t gains_ = 0;  // How often room has come free.
  std::map<WriteId, std::shared_ptr<Write>> writes_;
  HeldParts held_parts_{log_, appender_, pieces_};
  Scope watching_;
};

}  // namespace upwell
