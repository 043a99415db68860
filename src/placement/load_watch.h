// Notices when one step makes most of a node's load, however slowly its readers arrive.
#pragma once

#include <boost/circular_buffer.hpp>

#include "base/time.h"
#include "grid/layout.h"

namespace upwell {

// No node knows what the others are asked. But reads are dealt out evenly unless they crowd, so its
// own other reads show the mean. A crowd that makes half of them has doubled its share.
//
// It hears of the reads of a node's own chunks, whether they come directly or through helpers. So
// the crowd does not seem to shrink once it is spread. Reads no clock. Not thread-safe.
class LoadWatch {
 public:
  struct Crowd {
    std::uint32_t readers = 0;  // Different ones, of late. Zero unless they make half the load.
    std::uint32_t spread = 0;   // How many helpers would level this chunk's part of it.
  };

  // Call once for each request, with any one of its chunks.
  Crowd Note(const Layout& layout, const ChunkKey& chunk, ReaderId reader, std::uint32_t nodes,
             MonotonicTime now);

 private:
  static constexpr std::size_t kRememberedReads = 256;

  // Keys are hashed, so that looking through all takes a fraction of a microsecond.
  struct Read {
    std::uint64_t target = 0;  // What its crowd would have in common.
    std::uint64_t chunk = 0;
    ReaderId reader{};
    MonotonicTime when;
    bool repeat = false;  // Its reader had read the target before.
  };

  boost::circular_buffer<Read> reads_{kRememberedReads};
};

}  // namespace upwell
