// Works out a run's figures. docs/internals/workloads.md defines each.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/trace.h"
#include "bench/workload.h"

namespace upwell::bench {

// What `--json` prints, and what the text and the page are made from. A figure that has no meaning
// for the run, such as the step time of one with no writes, is null.
using Figures = nlohmann::ordered_json;

// Requires at least one sample.
Figures FiguresOf(const Workload& workload, const Trace& trace);

// Whether every operation ran, succeeded and had the right values.
bool IsClean(const Figures& figures);

}  // namespace upwell::bench
