// Measures what readers ask of one node, and works out how widely to spread them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "base/time.h"
#include "grid/layout.h"

namespace upwell {

// Load is the bytes that were lately asked for, plus a charge for each request. Beside the mean of
// all nodes, it says how many holders a tile is worth. Whether this node is behind only its readers
// can say, since machines differ and queues hide in the network. Reads no clock. Not thread-safe.
class LoadMeter {
 public:
  struct Spread {
    std::uint32_t width = 0;  // Of the tile's list of holders. Zero: the owner alone, as a rule.
    bool crowded = false;     // One step overloads its shard, so the members are left out.
  };

  // Fewer than `least_readers` are never spread, since they would not share the copies.
  explicit LoadMeter(std::uint32_t least_readers) : least_readers_(least_readers) {}

  // Counts what a request wants of one shard, under its first chunk there. `chosen` is how the
  // reader was spread, which tells what part of the whole this node sees.
  Spread Note(const Layout& layout, ChunkKey chunk, ReaderId reader, std::int64_t bytes,
              Spread chosen, MonotonicTime now);

  // Call for each request, with its word on this node's last answer to that reader.
  void NoteWait(bool late) { ++(late ? late_ : timely_); }

  double Load(MonotonicTime now) { return load_ / WeightAt(now); }
  // The part of the readers that have found this node late, since the last mean.
  double LatePart() const;
  // `usual_late` is that part on a typical node. No reader can escape so much by moving.
  void NoteMean(double mean, std::uint32_t nodes, MonotonicTime now, double usual_late = 0);
  // Whether copies of chunks would displace others, here and so probably on the other nodes.
  void NoteMemory(bool is_short) { memory_is_short_ = is_short; }
  // The part of its spread readers that should move on to their next holder.
  double shed() const { return shed_; }

 private:
  struct Tally {
    MonotonicTime began{};  // These two only for a step.
    MonotonicTime crowded_until{};
    double load = 0;  // On all of its holders together.
    std::bitset<256> readers = {};
    std::bitset<256> steps = {};  // Only for a tile.
  };

  // Instead of fading all that it has counted, it weighs later counts more.
  double WeightAt(MonotonicTime now);
  // Gives the readers on all holders.
  std::uint32_t Count(Tally& tally, ReaderId reader, double load, std::uint32_t holders);

  const std::uint32_t least_readers_;
  std::uint32_t nodes_ = 1;
  MonotonicTime epoch_{};
  MonotonicTime mean_at_{};
  double load_ = 0;
  double mean_ = 0;
  double shed_ = 0;
  bool memory_is_short_ = false;
  int late_ = 0;  // These two since the last mean.
  int timely_ = 0;
  absl::flat_hash_map<ChunkKey, Tally> tiles_;
  absl::flat_hash_map<std::pair<ArrayId, std::uint32_t>, Tally> steps_;
};

}  // namespace upwell
