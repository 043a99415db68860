// Keeps pieces on the local disk, from before their acknowledgement until they are archived.
#pragma once

#include <compare>
#include <memory>
#include <vector>

#include "base/counters.h"
#include "grid/layout.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace upwell {

// A piece is the part of one written box that falls in one chunk.
struct PieceKey {
  WriteId write;
  std::uint32_t part = 0;
  ChunkKey chunk;
  auto operator<=>(const PieceKey&) const = default;
};

struct Piece {
  PieceKey key;
  Version staged_at{};
  Bytes cells;
  std::int64_t plain_bytes = 0;  // If not zero, the cells are compressed. See grid/compression.h.

  std::int64_t size_bytes() const { return plain_bytes != 0 ? plain_bytes : std::ssize(cells); }
};

// Where a piece lies. Only the journal reads the fields.
struct JournalSlot {
  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;  // Of its cells.
  std::uint32_t stored_bytes = 0;
  std::uint64_t checksum = 0;
};

// Append-only segment files, named "journal-...". A segment goes when all its pieces are released.
// A compressed piece spares the disk work but not room, so what fits never depends on the values.
// Must outlive the tasks that call it.
class Journal {
 public:
  struct Found {
    PieceKey key;
    Version staged_at{};
    JournalSlot slot;
  };

  // `capacity_bytes` sizes the segments; the caller keeps to it by watching `used_bytes`.
  Journal(Runtime& runtime, Disk& disk, std::int64_t capacity_bytes, Counters& counters);
  ~Journal();

  // Sizes later segments for a capacity below the first one.
  void SetCapacity(std::int64_t capacity_bytes);

  // Call once, first. Gives the pieces that earlier runs left, released ones and repeats perhaps
  // among them. All are synced, and none was torn by a crash, but it reads few of their cells.
  // Skips what is damaged, and finds what follows it. Fails on an unknown format version,
  // and on a disk that is failing.
  Task<Result<std::vector<Found>>> Recover();

  // The pieces are synced on return. Concurrent calls share a sync. After a failure, `health`
  // gives it, and appends fail, until a later probe of a fresh segment succeeds.
  Task<Result<std::vector<JournalSlot>>> Append(std::vector<Piece> pieces);

  // Fails with kDataLoss unless the cells are sound and are that piece's. Fails cleanly, too, if
  // the slot is released meanwhile. Fails with kIoError only after several tries.
  Task<Result<Bytes>> Read(PieceKey key, JournalSlot slot);

  // Once for each slot that `Recover` or `Append` gave.
  void Release(JournalSlot slot);

  // The size of its files, with the appends under way. Falls soon after releases, to at most a
  // quarter of the capacity when no piece is left.
  std::int64_t used_bytes() const;
  // The part of that which appends can still fill.
  std::int64_t unwritten_bytes() const;
  std::int64_t segment_bytes() const;
  Status health() const;
  // How long the disk has had its oldest job. Time in the queue shows load, and does not count.
  Duration lag() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace upwell
