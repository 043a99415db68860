#include "base/histogram.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

namespace upwell {

std::string Histogram::Bucket(std::string_view name, std::string_view bound) {
  return fmt::format("{}{}{}", name, kInfix, bound);
}

Histogram::Histogram(Counters& counters, const std::string& name)
    : sum_ns_(counters[name + "_ns"]) {
  for (std::size_t i = 0; i < kBounds.size(); ++i) {
    buckets_[i] = &counters[Bucket(name, kBounds[i])];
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
