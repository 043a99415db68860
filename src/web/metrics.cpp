#include "web/metrics.h"

#include <fmt/format.h>

#include "base/histogram.h"
#include "config/quantity.h"
#include "report/health.h"

namespace upwell {
namespace {

std::string FormatHistogram(const Counters& counters, const std::string& name) {
  std::string text = fmt::format("# TYPE upwell_{}_duration_seconds histogram\n", name);
  std::int64_t count = 0;
  for (const std::string_view bound : Histogram::kBounds) {
    count += CounterOf(counters, Histogram::Bucket(name, bound));
    text += fmt::format("upwell_{}_duration_seconds_bucket{{le=\"{}\"}} {}\n", name, bound, count);
  }
  return text +
         fmt::format("upwell_{0}_duration_seconds_sum {1}\nupwell_{0}_duration_seconds_count {2}\n",
                     name, CounterOf(counters, name + "_ns") / 1e9, count);
}

}  // namespace

std::string FormatMetrics(const Counters& counters) {
  std::string text;
  for (const auto& [counter, count] : counters) {
    if (counter.find(Histogram::kInfix) != std::string::npos) continue;
    if (std::string stem = counter;
        CutSuffix(stem, "_ns") &&
        counters.contains(Histogram::Bucket(stem, Histogram::kBounds.back()))) {
      text += FormatHistogram(counters, stem);
    }
    std::string name = "upwell_" + counter;
    const bool level = CutSuffix(name, "_now");
    const bool time = CutSuffix(name, "_ns");
    name += fmt::format("{}{}", time ? "_seconds" : "", level ? "" : "_total");
    text += fmt::format("# TYPE {0} {1}\n{0} {2}\n", name, level ? "gauge" : "counter",
                        time ? fmt::to_string(count / 1e9) : fmt::to_string(count));
  }
  return text;
}

}  // namespace upwell
