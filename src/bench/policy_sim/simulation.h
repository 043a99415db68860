// Replays a workload through the shipped prefetch and eviction code, in simulated time.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "bench/workload.h"

namespace upwell::bench {

enum class Contender : std::uint8_t {
  kForecast,   // The nodes' policy alone.
  kForeseen,   // With it, each reader fetches the slice that its model foresees.
  kDeclared,   // The same, for readers that declare all their reads.
  kAnnounced,  // The nodes alone, with each job's reads announced as a list.
  kLru,
  kLruWithReadahead,
  kS3Fifo,
};

struct SimulatedWaits {
  SimulatedWaits& operator+=(const SimulatedWaits& more);
  double ready_rate() const;
  double stall_share() const;

  std::int64_t reads = 0;
  std::int64_t ready = 0;
  Duration waited{};
  Duration thought{};
  Duration longest{};
};

// As docs/internals/workloads.md defines them, after the warm-up.
struct SimulatedFigures {
  SimulatedWaits all;
  std::map<std::string, SimulatedWaits> by_kind;
  Duration waited_by_first_reads{};
  double slowdown_p99 = 1;
  double loaded_over_belady = 0;
  double unused_prefetch = 0;
  std::int64_t loaded_bytes = 0;
  std::int64_t archive_read_bytes = 0;
  std::int64_t distinct_bytes = 0;  // Of the chunks that were first read after the warm-up.
  double hints_per_read = 0;        // One-way messages, to nodes that the read did not ask.
};

// Models the caches, the archive's latency and cap, a local disk and a fixed time for a warm read.
// Leaves out CPU, the network, replicas and buffers. The same workload gives the same figures.
// `archive_jitter` is the median of a random delay that is added to each archive request.
SimulatedFigures Simulate(const Workload& workload, Contender contender,
                          Duration archive_jitter = {});

}  // namespace upwell::bench
