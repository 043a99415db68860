// Counters in Prometheus's text format.
#include "web/metrics.h"

#include <fmt/format.h>

#include "config/quantity.h"

namespace upwell {

std::string FormatMetrics(const Counters& counters) {
  std::string text;
  for (const auto& [counter, count] : counters) {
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
