// Works out how many bytes a node should let its writers have on their way at once.
#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"
#include "base/units.h"

namespace upwell {

// There should be enough to fill the link, and no more. A message may take long although the link
// is idle: its stream has only just started, or a machine at either end has stalled. So the credit
// grows until the link shows a queue, or messages have slowed each other down.
// Reads no clock. See journal/credit-that-fills-the-link.md.
class LinkCredit {
 public:
  // Two of the largest usual messages, so that one arrives while the next sender gets ready.
  static constexpr std::int64_t kLeastBytes = 4 * kMiB;

  // Its messages may take up to `memory_bytes` once they come.
  explicit LinkCredit(std::int64_t memory_bytes);

  // What a sender has in the link's queues does not grow with a long message.
  static std::int64_t ChargeFor(std::int64_t message_bytes);

  struct Arrival {
    std::int64_t message_bytes = 0;
    // From its grant until its head came, and until all of it had.
    Duration head_took{};
    Duration took{};
    bool others_wait = false;
  };
  void Note(const Arrival& arrival);
  // Forgets what it has learnt, since the next writers may be elsewhere.
  void Reset();

  std::int64_t bytes() const { return bytes_; }

 private:
  bool LinkHasQueue() const;

  std::int64_t most_bytes_;
  std::int64_t bytes_ = kLeastBytes;
  Duration round_trip_ = Duration::max();  // The least that a head has taken.
  std::deque<Duration> heads_;             // What the latest took.
  // Of the latest messages, and the same at its best since the credit was at its least.
  double mean_s_ = 0;
  double mean_bytes_ = 0;
  double best_s_per_byte_ = 0;
};

}  // namespace upwell
