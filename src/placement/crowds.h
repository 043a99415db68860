// Notices crowds of readers, and advises how widely to spread them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/time.h"
#include "grid/layout.h"
#include "placement/load_watch.h"

namespace upwell {

// A crowd is many different readers of one chunk, or of one step on one node, within a moment. A
// crowd at one step is expected again at the next. Reads no clock. Not thread-safe.
class CrowdWatch {
 public:
  // Below `least` readers, the extra hop costs more than the queue at the owner.
  explicit CrowdWatch(std::uint32_t least) : least_(least) {}

  struct Advice {
    std::uint32_t spread = 0;  // How many helpers should serve the tile. Zero: the owner alone.
    bool crowded_now = false;
  };

  // `spread` is what the reader was last advised: this node sees one in that many of its crowd.
  Advice Note(const ChunkKey& chunk, ReaderId reader, std::uint32_t spread, MonotonicTime now);
  // The same for a crowd that the chunk's owner has found by its load, at any speed.
  std::uint32_t NoteLoad(const ChunkKey& chunk, LoadWatch::Crowd crowd, MonotonicTime now);

 private:
  struct Memory {
    std::uint32_t step = 0;
    std::uint32_t spread = 0;
    MonotonicTime when;
  };

  struct Crowd {
    std::uint32_t here = 0;    // The readers that this node has seen.
    std::uint32_t in_all = 0;  // With those that went to other helpers.
  };

  // Counts the reader once, and gives the crowd so far.
  Crowd Count(const ChunkKey& key, ReaderId reader, std::uint32_t weight);
  std::uint32_t Advise(ChunkKey key, std::uint32_t spread, MonotonicTime now);

  std::uint32_t least_;
  MonotonicTime period_began_;
  absl::flat_hash_set<std::pair<ChunkKey, ReaderId>> seen_;
  absl::flat_hash_map<ChunkKey, Crowd> counts_;
  absl::flat_hash_map<ChunkKey, Memory> last_crowds_;  // By tile.
  absl::flat_hash_map<ArrayId, Memory> last_loads_;
};

}  // namespace upwell
