// Replays a workload against a running cluster, and reports its figures.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <ostream>
#include <string>
#include <string_view>

#include "bench/workload.h"
#include "upwell/upwell.h"

namespace upwell::bench {

struct BenchOptions {
  ConnectOptions connect;  // The driver sets `io_threads`. `interrupted` also ends the run.
  bool json = false;       // End the output with one line of JSON.
  bool declared = false;   // Clients declare their reads ahead, through a snapshot's stream.
  bool replace = false;    // Remove an array that has the workload's name, instead of refusing.
  std::filesystem::path report;  // If not empty, gets a page with the run's plots.
  // Called a few times a second, on the caller's thread. May be empty.
  std::function<void(std::string_view phase, std::int64_t done, std::int64_t total)> progress;
  // Hears the workload's time zero, a little before it comes. May be empty.
  std::function<void(std::chrono::system_clock::time_point)> announce_start;
};

// Creates and preloads the workload's array, empties the cluster's caches as the workload asks,
// replays it and prints the figures to `out`. The array stays. `workload.cluster` should describe
// the cluster, since Belady's bound depends on its memory.
//
// Returns whether every operation succeeded with the right values, or why no run could be made.
Result<bool> RunBench(const Workload& workload, const std::string& addresses,
                      const BenchOptions& options, std::ostream& out);

}  // namespace upwell::bench
