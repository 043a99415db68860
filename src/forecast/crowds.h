// Finds sweeps along the ordering dimension in the reads of each tile, whoever makes them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/circular_buffer.hpp>
#include <optional>
#include <vector>

#include "forecast/forecast.h"
#include "forecast/stream.h"

namespace upwell {

// For sweeps that no one handle sees in order: a pool of workers, threads that share a handle, a
// new handle for each read, or a round of more boxes than a reader can learn.
//
// Each tile keeps a few tracks: the latest steps that were read near one another. A track is a
// sweep while its steps fill at least half of some lattice, in whatever order they came.
class Crowds {
 public:
  struct Sweep {
    std::uint64_t number = 0;  // The same for as long as the track lasts.
    Forecast forecast;
  };

  explicit Crowds(ReaderStream::Owns owns) : owns_(std::move(owns)) {}

  // Gives a forecast if the read moved a sweep's front. A read that its own reader had `foreseen`
  // may do that, but starts nothing.
  std::optional<Sweep> OnRead(const Layout& layout, const ChunkKey& chunk, ReaderId reader,
                              bool foreseen, MonotonicTime now);

 private:
  static constexpr std::size_t kTrackSteps = 64;

  struct Track {
    std::uint64_t number = 0;
    boost::circular_buffer_space_optimized<std::uint32_t> steps{kTrackSteps};  // Oldest first.
    std::int64_t low = 0;
    std::int64_t high = 0;
    std::int64_t spacing = 0;  // Of the lattice. Zero with only one step.
    int requests = 0;
    int foreseen = 0;  // How many of its latest reads their own readers foresaw.
    ReaderId last_reader{};
    MonotonicTime last_read{};
    // Once it is a sweep:
    std::int64_t origin = 0;
    std::int64_t stride = 0;  // Negative if it runs backward.
    std::int64_t next = 0;
    std::int64_t disorder = 0;  // How far behind the front reads have lately come.
    std::int64_t moves = 0;
    MonotonicTime last_moved{};
    PaceMeter pace;
  };

  static Track* Nearest(std::vector<Track>& tracks, std::int64_t step, MonotonicTime now);
  static void Add(Track& track, std::uint32_t step);
  // Zero if the track is no sweep.
  std::int64_t StrideOf(const Track& track, const Layout& layout, ChunkKey tile) const;
  static std::optional<Forecast> MoveFront(Track& track, const Layout& layout, ChunkKey chunk,
                                           MonotonicTime now);

  ReaderStream::Owns owns_;
  absl::flat_hash_map<ChunkKey, std::vector<Track>> tiles_;
  std::int64_t track_count_ = 0;
  std::uint64_t last_number_ = 0;
  // Shuffled reads often look like the start of a sweep. After some that came to nothing, a track
  // needs so many more requests, unless its steps are in order and leave no hole.
  int doubt_ = 0;
};

}  // namespace upwell
