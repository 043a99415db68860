// Fills the caches, while the archive is idle, for reads that nothing foretells.
#pragma once

#include <absl/container/btree_map.h>

#include "forecast/chunk_table.h"
#include "forecast/stream.h"

namespace upwell {

// Nothing foretells a job's first read, or the next task of a shuffled queue. But such surprises
// fall among earlier ones, so it copies the steps that lie between them: first on the tiles where
// they come in quick succession, then on all tiles in use.
//
// If the steps of all those runs fit in memory, they go there, from the disk too.
//
// A read waits unless all its chunks are there, on several nodes. So each node goes from the latest
// step down, in the same order as the others. Chunks drawn at random saved almost no read.
//
// Each copy costs credit. That is earned by copies that get read, and by surprises that wait for
// the archive where readers work close together. So it fetches next to nothing for readers
// who seldom meet, or whose reads are all foreseen.
class Backfill {
 public:
  Backfill(ChunkTable& chunks, ReaderStream::Owns owns, PerCache<std::int64_t> capacity_bytes);

  // Call for each visit, before the chunk is loaded. It is a `surprise` if no forecast had it.
  void OnVisit(const Chunk& chunk, bool surprise, MonotonicTime now);
  // From now until the disk has room again, it copies only for runs.
  void OnDiskFull() { full_at_chunks_ = std::ssize(chunks_.residents(Tier::kDisk)); }

  bool ready() const;
  // Empty if this try found nothing. Requires `ready()`.
  std::optional<SpareCopy> Guess(MonotonicTime now);
  void OnStarted(const Chunk& chunk);

 private:
  // From `low` up to, but without, `high`.
  struct Steps {
    std::int64_t count() const { return high - low; }
    void Include(std::int64_t step);
    // A few surprises seldom include the ends of their range, so this reaches a little beyond them.
    Steps Widened(std::int64_t surprises) const;

    std::int64_t low = 0;
    std::int64_t high = 0;
  };
  // Works through some steps from the top down, and follows their range as it grows.
  struct Cursor {
    std::optional<std::int64_t> Next(Steps wanted) const;
    Steps done;
  };
  // A tile's latest surprises in quick succession.
  struct Run {
    // Whether it goes on at a rate that would soon take it through all its steps.
    bool IsBrisk(MonotonicTime now) const;

    Cursor cursor;
    Steps steps;
    std::int64_t length = 0;
    std::int64_t visits = 0;  // Foreseen ones too.
    MonotonicTime began{};
    MonotonicTime last{};
  };
  struct Tile {
    Cursor cursor;  // Through the array's steps.
    Run run;
  };
  struct Array {
    std::shared_ptr<const Layout> layout;
    Steps steps;                 // Of its surprises.
    std::int64_t surprises = 0;  // In requests.
    std::int64_t visits = 0;     // These two in chunks.
    std::int64_t surprising_visits = 0;
    MonotonicTime last_surprise{};
    absl::btree_map<ChunkKey, Tile> tiles;
  };
  // The steps of one tile that a cursor has to go through.
  struct Column {
    const Array* array = nullptr;
    ChunkKey tile;
    Cursor* cursor = nullptr;
    Steps wanted;
    bool in_run = false;
    Tier to = Tier::kDisk;
  };

  void OnSurprise(Array& array, Tile& tile, const Chunk& chunk, MonotonicTime now);
  std::optional<Column> NextColumn(MonotonicTime now);
  bool DiskHasRoom() const;
  void Earn(double chunks, const Layout& layout);

  ChunkTable& chunks_;
  ReaderStream::Owns owns_;
  PerCache<std::int64_t> capacity_bytes_;
  absl::btree_map<ArrayId, Array> arrays_;
  std::int64_t tile_count_ = 0;
  std::int64_t credit_bytes_ = 0;
  bool pressing_ = false;  // Some run has steps left to fill.
  int tries_ = 0;
  std::optional<std::int64_t> full_at_chunks_;
};

}  // namespace upwell
