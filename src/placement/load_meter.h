// Measures what readers ask of one node, and works out how widely to spread them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>

#include "base/time.h"
#include "grid/layout.h"

namespace upwell {

// Load is the bytes that were lately asked for or sent to peers, plus a charge for each request. It
// is judged against the mean of all nodes. Reads no clock. Not thread-safe.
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

  void NoteSentToPeers(std::int64_t bytes, MonotonicTime now) {
    const double weight = WeightAt(now);
    load_ += static_cast<double>(bytes) * weight;
  }

  double Load(MonotonicTime now) { return load_ / WeightAt(now); }
  // `own` is what this node's load was when the mean was taken.
  void NoteMean(double mean, double own, std::uint32_t nodes, MonotonicTime now);
  // The part of its spread readers that should move on to their next holder.
  double shed() const { return shed_; }

 private:
  struct Tally {
    double load = 0;  // On all of its holders together.
    std::bitset<256> readers;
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
  absl::flat_hash_map<ChunkKey, Tally> tiles_;
  absl::flat_hash_map<std::pair<ArrayId, std::uint32_t>, Tally> steps_;
};

}  // namespace upwell
