// Picks chunks to copy to disk while the archive is idle, for readers who have yet to start.
#pragma once

#include <boost/circular_buffer.hpp>
#include <random>

#include "forecast/chunk_table.h"
#include "forecast/popularity.h"
#include "forecast/stream.h"

namespace upwell {

// Nothing foretells a reader's first reads, but readers resemble each other. So it pairs the tile
// of one recent visit with the step of another. Each guess costs credit, which a right guess earns
// back, and which otherwise comes only from readers returning to a chunk. Where all data is read
// once, it fetches nothing.
class Speculation {
 public:
  Speculation(ChunkTable& chunks, const Popularity& popularity, ReaderStream::Owns owns,
              std::int64_t disk_bytes, std::uint64_t seed);

  // Call for each visit, once it is counted.
  void OnVisit(Chunk& chunk);
  // A guess must promise clearly more than the chunks that it would displace.
  void OnDiskVictim(const Chunk& victim);

  bool ready() const { return tries_ > 0 && credit_bytes_ > 0; }
  // Null if this try found nothing. Requires `ready()`.
  Ref<Chunk> Guess();
  void OnStarted(const Chunk& chunk);
  // Until the next visit.
  void Rest() { tries_ = 0; }

 private:
  static constexpr std::size_t kRecentVisits = 16'384;

  ChunkTable& chunks_;
  const Popularity& popularity_;
  ReaderStream::Owns owns_;
  std::int64_t max_credit_bytes_;
  std::mt19937_64 random_;
  boost::circular_buffer_space_optimized<Ref<Chunk>> recent_{kRecentVisits};
  std::int64_t credit_bytes_ = 0;
  int tries_ = 0;
  int failures_ = 0;  // Tries since the last find.
  unsigned visits_ = 0;
  Heat bar_;  // The expected visits of recent victims.
};

}  // namespace upwell
