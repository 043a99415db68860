// Picks chunks to copy around reads that nothing foretold, since the next such read is often near.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <vector>

#include "forecast/chunk_table.h"
#include "forecast/stream.h"

namespace upwell {

// Readers skip steps, turn back, and share out a period in short shuffled runs. No pattern holds,
// but each surprise tends to follow an earlier one of its tile by a short jump. So this counts how
// often a surprise is followed at each distance, and offers the steps around every new one, the
// likeliest first. Where surprises are far apart, it offers nothing.
class Jumps {
 public:
  Jumps(ChunkTable& chunks, ReaderStream::Owns owns) : chunks_(chunks), owns_(std::move(owns)) {}

  // The chunks of one request have one `now`. Requires a known layout.
  void OnSurprise(const Chunk& chunk, MonotonicTime now);

  bool ready() const { return !offers_.empty(); }
  // Empty if this try found nothing. A copy must promise more reads a second than what it would
  // displace. Requires `ready()`.
  std::optional<SpareCopy> Guess(PerCache<double> displaced_reads_per_s, MonotonicTime now);

 private:
  // Distances of 1, 2, 3-4, 5-8 and so on, forward and then backward.
  static constexpr int kBandsEachWay = 8;
  // Surprises are told apart by how many came just before on their tile: 0, 1, 2-3, or more.
  static constexpr int kKinds = 4;

  struct Surprise {
    std::int64_t low = 0;  // The first and last steps of its request.
    std::int64_t high = 0;
    MonotonicTime at{};
    int kind = 0;
  };
  struct Record {
    double surprises = 0;
    std::array<double, 2 * kBandsEachWay> followers{};
  };
  // The steps of one band that have yet to be looked at, from the nearest.
  struct Steps {
    bool operator<(const Steps& other) const {
      return std::tie(other.chance, other.serial) < std::tie(chance, serial);
    }

    double chance = 0;
    std::uint64_t serial = 0;
    Ref<ChunkGroup> tile;
    std::int64_t next = 0;
    std::int64_t direction = 0;
    std::int64_t count = 0;
    MonotonicTime expiry{};
  };

  Record Estimate(int kind) const;
  void Learn(std::span<const Surprise> earlier, std::int64_t step, MonotonicTime now);
  void OfferAround(const Chunk& chunk, int kind, MonotonicTime now);

  ChunkTable& chunks_;
  ReaderStream::Owns owns_;
  absl::flat_hash_map<ChunkKey, std::vector<Surprise>> tiles_;  // Oldest first.
  std::array<Record, kKinds> records_;
  absl::btree_set<Steps> offers_;  // The likeliest first.
  std::uint64_t serial_ = 0;
};

}  // namespace upwell
