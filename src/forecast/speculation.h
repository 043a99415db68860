// Picks chunks to copy to disk while the archive is idle, for readers who have yet to start.
#pragma once

#include <boost/circular_buffer.hpp>
#include <random>

#include "forecast/chunk_table.h"
#include "forecast/popularity.h"
#include "forecast/stream.h"

namespace upwell {

// Nothing foretells a reader's first reads, but readers resemble each other. So it pairs the tile
// of one recent visit with the step of another. Where all data is read once, it finds nothing.
class Speculation {
 public:
  Speculation(ChunkTable& chunks, const Popularity& popularity, ReaderStream::Owns owns,
              std::uint64_t seed)
      : chunks_(chunks), popularity_(popularity), owns_(std::move(owns)), random_(seed) {}

  // Call for each visit, once it is counted.
  void OnVisit(Chunk& chunk);
  // A guess must promise more than the chunks that it would displace.
  void OnDiskVictim(const Chunk& victim);

  bool ready() const { return tries_ > 0; }
  // Null if it found nothing. It is then not ready until a reader returns.
  Ref<Chunk> Guess();
  void Rest() { tries_ = 0; }

 private:
  static constexpr std::size_t kRecentVisits = 16'384;

  ChunkTable& chunks_;
  const Popularity& popularity_;
  ReaderStream::Owns owns_;
  std::mt19937_64 random_;
  boost::circular_buffer_space_optimized<Ref<Chunk>> recent_{kRecentVisits};
  int tries_ = 0;
  Heat bar_;  // The expected visits of recent victims.
};

}  // namespace upwell
