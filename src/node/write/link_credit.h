// Works out how many bytes a node should let its writers have on their way at once.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "base/units.h"

namespace upwell {

// There should be enough to fill the link, and no more. A message may take long although the link
// is idle: it is large, its stream is slow or has only just started, or its sender is short of a
// core. So the credit grows until the link shows a queue, or messages have slowed each other down.
// Reads no clock. See journal/idle-in-a-step.md.
class LinkCredit {
 public:
  // Two of the largest usual messages, so that one arrives while the next sender gets ready.
  static constexpr std::int64_t kLeastBytes = 4 * kMiB;
  static constexpr std::int64_t kMostBytes = 64 * kMiB;

  // What a sender has in the link's queues does not grow with a long message.
  static std::int64_t ChargeFor(std::int64_t message_bytes);

  struct Arrival {
    std::int64_t message_bytes = 0;
    // From its grant until its head came, and until all of it had.
    Duration head_took{};
    Duration took{};
    bool had_waited = false;  // For its grant, and so it met the link with all the credit in use.
    bool others_wait = false;
  };
  void Note(const Arrival& arrival);

  std::int64_t bytes() const { return bytes_; }

 private:
  std::int64_t bytes_ = kLeastBytes;
  Duration round_trip_ = Duration::max();  // The least that a head has taken.
  int late_heads_ = 0;                     // In a row.
  // Of the latest messages, and the same at its best since the credit was at its least.
  double mean_s_ = 0;
  double mean_bytes_ = 0;
  double best_s_per_byte_ = 0;
};

}  // namespace upwell
