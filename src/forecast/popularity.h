// How often each chunk is likely to be read by readers that nobody has foreseen.
#pragma once

#include "base/requester.h"
#include "forecast/chunk_table.h"

namespace upwell {

// How much a read counts for in what the caches keep, so that scans cannot flush a `high` job's
// data.
inline float WeightOf(Rank rank) { return rank == Rank::kHigh ? 16 : 1; }

// Counts visits to each chunk, tile, step and array. A chunk's own count is small and noisy, so it
// is blended with what its tile and step predict: people return to regions, and to periods.
//
// Counts fade on a clock that advances by the bytes visited, so nothing depends on the readers'
// speed, and an idle night erases nothing.
class Popularity {
 public:
  explicit Popularity(PerCache<std::int64_t> capacity_bytes);

  // Reads that come close together are one visit. Returns whether this read began one. A reader
  // that is `looping` has its returns foreseen, and adds nothing. Requires a known layout.
  bool OnRead(Chunk& chunk, bool foreseen, bool looping, Rank rank, MonotonicTime now);

  // Recent visits, as `cache` remembers them.
  double ExpectedVisits(Tier cache, const Chunk& chunk) const;
  // The time over which those were counted.
  double MemorySeconds(Tier cache) const { return memory_seconds_[cache]; }

  // Counts mislead where each chunk is read a fixed number of times, as in a shuffled epoch. That
  // shows when readers return to chunks on the disk that have lower counts than the others there.
  void OnDrawnFromDisk(const Chunk& resident) { Blend(drawn_visits_, resident); }
  bool Misleads(Tier cache) const {
    return cache == Tier::kDisk && returned_visits_ < drawn_visits_;
  }

  double Faded(Tier cache, const Heat& heat) const;
  std::int64_t clock() const { return clock_; }

 private:
  void Add(Heat& heat, double visits) const;
  void Blend(double& mean_visits, const Chunk& chunk) const;

  PerCache<float> halvings_per_byte_;
  std::int64_t visit_length_bytes_;
  std::int64_t clock_ = 0;
  PerCache<double> memory_seconds_{1, 1};
  double returned_visits_ = 0;
  double drawn_visits_ = 0;
  std::optional<MonotonicTime> last_visit_;
};

}  // namespace upwell
