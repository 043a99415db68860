// Recognises a read of the archive that takes up an object where a recent one leaves off.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <string>

#include "base/time.h"

namespace upwell {

// A file system reads ahead, or keeps its stream open, and so may answer such a read without its
// usual latency. Taken as the archive's true speed, that makes every other read seem to queue.
class Sequels {
 public:
  // Call as each read begins. Gives whether it is a sequel.
  bool Note(const std::string& object, std::int64_t offset, std::int64_t size_bytes,
            MonotonicTime now) {
    const bool sequel = std::ranges::any_of(reads_, [&](const Read& read) {
      return read.stop == offset && now - read.began < kRecent && read.object == object;
    });
    reads_.push_back({object, offset + size_bytes, now});
    return sequel;
  }

 private:
  static constexpr std::size_t kRemembered = 256;
  static constexpr Duration kRecent = 100ms;

  struct Read {
    std::string object;
    std::int64_t stop = 0;
    MonotonicTime began;
  };
  boost::circular_buffer_space_optimized<Read> reads_{kRemembered};
};

}  // namespace upwell
