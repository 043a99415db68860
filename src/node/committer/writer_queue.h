// Lets the writers that wait for the archive go in about the order in which they came.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/time.h"

namespace upwell {

// Writers wait by asking again and again, so without an order the same ones could lose every round.
// Reads no clock.
class WriterQueue {
 public:
  // Whether the write may go now. Otherwise it keeps its place for as long as it goes on asking.
  bool Admit(WriteId id, bool has_room, MonotonicTime now);

 private:
  struct Place {
    MonotonicTime first_asked;
    MonotonicTime last_asked;
  };

  void Sweep(MonotonicTime now);

  std::map<WriteId, Place> places_;
  Duration longest_wait_{};  // Of those who were still asking at the last sweep.
  MonotonicTime next_sweep_ = MonotonicTime::min();
};

}  // namespace upwell
