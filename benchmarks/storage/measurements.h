// Measurements of the storage tiers on their own. Each prints one JSON object on a line.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "upwell/result.h"

namespace upwell::storage_bench {

struct Options {
  std::string path;
  std::int64_t block_bytes = 128 * kKiB;
  std::int64_t total_bytes = kGiB;
  std::int64_t callers = 32;
  std::int64_t shards = 1000;
  std::int64_t chunks_per_shard = 1'000'000;
  std::int64_t stored_every = 1;
};

// `path` is a file of float32 cells.
void MeasureCodecs(const Options& options);
// For the others it is a directory.
void MeasureJournal(const Options& options);
void MeasureCache(const Options& options);
void GenerateIndex(const Options& options);
void MeasureIndex(const Options& options);
// For "array", of uint32 and shaped (step, tile, cell). Chunks are numbered in that order; those
// at multiples of `stored_every` hold their number, and the others fill. Prints nothing.
void FillArchive(const Options& options);

class Stopwatch {
 public:
  double seconds() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }
  double MiBPerSecond(std::int64_t bytes) const {
    return static_cast<double>(bytes) / kMiB / seconds();
  }

 private:
  using Clock = std::chrono::steady_clock;
  Clock::time_point start_ = Clock::now();
};

inline double Percentile(std::vector<double> values, std::size_t percent) {
  std::ranges::sort(values);
  return values.at((values.size() - 1) * percent / 100);
}

inline void Must(const Status& status) { UPWELL_CHECK(status.ok(), "{}", status.message()); }

template <typename T>
T Must(Result<T> result) {
  Must(result.status());
  return *std::move(result);
}

}  // namespace upwell::storage_bench
