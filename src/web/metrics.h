// Counters in Prometheus's text format.
#pragma once

#include <string>

#include "base/counters.h"
#include "upwell/usage.h"

namespace upwell {

// `reads` becomes the counter `upwell_reads_total`, `backlog_bytes_now` the gauge
// `upwell_backlog_bytes`, and nanoseconds become seconds. There are no labels, so no name that a
// user chose can appear.
std::string FormatMetrics(const Counters& counters);
// For each of its `parts`.
std::string FormatUsageMetrics(const RoomUsage& all);

}  // namespace upwell
