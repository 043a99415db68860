#include "base/histogram.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace upwell {

Histogram::Histogram(Counters& counters, const std::string& name)
    : sum_ns_(counters[name + "_ns"]) {
  for (std::size_t i = 0; i < kBounds.size(); ++i) {
    buckets_[i] = &counters[fmt::format("{}{}{}", name, kInfix, kBounds[i])];
  }
}

void Histogram::Add(Duration took) {
  static const auto bounds_s = [] {
    std::array<double, kBounds.size()> parsed{};
    for (std::size_t i = 0; i < kBounds.size(); ++i) {
      std::ignore = absl::SimpleAtod(std::string(kBounds[i]), &parsed[i]);
    }
    return parsed;
  }();
  sum_ns_ += took.count();
  ++*buckets_[std::ranges::lower_bound(bounds_s, Seconds(took)) - bounds_s.begin()];
}

}  // namespace upwell
