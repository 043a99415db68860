// Recognises a read of the archive that takes up where one of the same object has just ended.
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
  // Call as each read ends. Gives whether it was a sequel.
  bool Note(const std::string& object, std::int64_t offset, std::int64_t size_bytes,
            MonotonicTime began, MonotonicTime now) {
    const bool sequel = std::ranges::any_of(ends_, [&](const End& end) {
      return end.offset == offset && end.object == object && end.at > began - kLongestPause &&
             end.at < began + (now - began) / 2;
    });
    ends_.push_back({object, offset + size_bytes, now});
    return sequel;
  }

 private:
  static constexpr std::size_t kRemembered = 128;
  static constexpr Duration kLongestPause = 50ms;

  struct End {
    std::string object;
    std::int64_t offset = 0;
    MonotonicTime at;
  };
  boost::circular_buffer_space_optimized<End> ends_{kRemembered};
};

}  // namespace upwell
