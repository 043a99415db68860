// Runs a workload's clients against a cluster that holds its preloaded array.
#pragma once

#include <string>

#include "bench/bench.h"
#include "bench/ledger.h"
#include "bench/trace.h"

namespace upwell::bench {

// Failed and wrong operations are part of the trace. It points into `workload`.
Result<Trace> Replay(const Workload& workload, const std::string& addresses,
                     const BenchOptions& options, Ledger& ledger);

}  // namespace upwell::bench
