// Measures the turns of an event loop, during each of which it answers nobody.
#pragma once

#include "base/histogram.h"
#include "host/poller.h"

namespace upwell {

// A turn is timed by the clock, as those who wait see it, so it includes any wait for a processor.
// Use it on the loop's thread. The poller must outlive it.
class TurnMeter {
 public:
  explicit TurnMeter(Poller& poller);
  TurnMeter(const TurnMeter&) = delete;
  TurnMeter& operator=(const TurnMeter&) = delete;
  ~TurnMeter() { poller_.ReportTurns(nullptr); }

  // The histogram `turn`, and `longest_turn_ns_now`.
  const Counters& counters() const { return counters_; }

 private:
  void Add(Duration turn);

  Poller& poller_;
  Counters counters_;
  Histogram turns_{counters_, "turn"};
  std::int64_t& longest_ns_ = counters_["longest_turn_ns_now"];
};

}  // namespace upwell
