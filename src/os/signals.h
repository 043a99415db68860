// Hands SIGINT and SIGTERM to ordinary code.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

namespace upwell {

// Call before any thread starts. From then on the two signals wait for a `StopSignals`.
void BlockStopSignals();

// Calls `on_first`, on a thread of its own, at the first signal. A second ends the process.
class StopSignals {
 public:
  explicit StopSignals(std::function<void()> on_first);
  ~StopSignals();

 private:
  std::atomic<bool> closing_ = false;
  std::thread thread_;
};

}  // namespace upwell
