// Runs a workload's clients against a cluster that holds its preloaded array.
#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "bench/bench.h"
#include "bench/ledger.h"
#include "bench/trace.h"

namespace upwell::bench {

using OnStart = std::function<void(std::chrono::system_clock::time_point)>;

// Failed and wrong operations are part of the trace. It points into `workload`. `on_start` hears
// the workload's time zero a little before it comes.
Result<Trace> Replay(const Workload& workload, const std::string& addresses,
                     const BenchOptions& options, Ledger& ledger, const OnStart& on_start);

}  // namespace upwell::bench
