// Simulates a workload under each policy, and prints them side by side.
#pragma once

#include <ostream>

#include "bench/workload.h"

namespace upwell::bench {

// Prints a table, or with `json` one line: an object with the figures of each policy.
void ComparePolicies(const Workload& workload, Duration archive_jitter, bool json,
                     std::ostream& out);

}  // namespace upwell::bench
