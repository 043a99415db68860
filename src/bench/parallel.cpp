#include "bench/parallel.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/status.h"
#include "host/cores.h"

namespace upwell::bench {

Status CheckIn(const BenchOptions& options, std::string_view phase, std::int64_t done,
               std::int64_t total) {
  if (options.progress) options.progress(phase, done, total);
  if (!options.connect.interrupted || !options.connect.interrupted()) return {};
  return Error(Code::kCancelled, "interrupted while {}", phase);
}

Status RunInParallel(const BenchOptions& options, std::string_view phase, std::int64_t count,
                     const std::function<Status(std::int64_t)>& work) {
  std::atomic<std::int64_t> next = 0;
  const auto stop_unless_ok = [&](Status status) {
    if (!status.ok()) next = count;
    return status;
  };
  const auto take_work = [&]() -> Status {
    for (std::int64_t i = next++; i < count; i = next++) UPWELL_TRY(stop_unless_ok(work(i)));
    return {};
  };
  std::vector<std::future<Status>> workers(std::clamp(UsableCores(), 4UL, 8UL));
  for (auto& worker : workers) worker = std::async(std::launch::async, take_work);
  for (auto& worker : workers) {
    while (worker.wait_for(200ms) == std::future_status::timeout) {
      UPWELL_TRY(stop_unless_ok(CheckIn(options, phase, std::min(next.load(), count), count)));
    }
    UPWELL_TRY(worker.get());
  }
  return {};
}

}  // namespace upwell::bench
