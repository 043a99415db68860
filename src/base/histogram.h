// How long something takes, kept so that an operator can ask for its p99.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "base/counters.h"
#include "base/time.h"

namespace upwell {

// It lives in plain counters, so it adds up across nodes and over time as they do. `NAME_ns` is the
// sum, and `NAME_le_BOUND` counts the durations above the bound before and up to this one.
class Histogram {
 public:
  static constexpr std::string_view kInfix = "_le_";
  // In seconds, as Prometheus writes them.
  static constexpr std::array<std::string_view, 18> kBounds = {
      "0.0001", "0.00025", "0.0005", "0.001", "0.0025", "0.005", "0.01", "0.025", "0.05",
      "0.1",    "0.25",    "0.5",    "1",     "2.5",    "5",     "10",   "30",    "+Inf"};

  // The name of a bucket's counter.
  static std::string Bucket(std::string_view name, std::string_view bound);

  Histogram(Counters& counters, const std::string& name);

  void Add(Duration took);

 private:
  std::int64_t& sum_ns_;
  std::array<std::int64_t*, kBounds.size()> buckets_{};
};

}  // namespace upwell
