#include "web/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "base/histogram.h"
#include "config/quantity.h"
#include "report/health.h"

namespace upwell {
namespace {

// Those with a quota, and then the largest. Each series costs Prometheus memory.
constexpr std::size_t kMostNamesInMetrics = 1000;

std::string Label(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}) + '"';
}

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

std::string FormatUsageMetrics(const RoomUsage& all) {
  std::vector<const RoomUsage*> names;
  names.reserve(all.parts.size());
  for (const RoomUsage& part : all.parts) names.push_back(&part);
  std::ranges::sort(names, std::greater(), [](const RoomUsage* one) {
    return std::tuple(one->quota_bytes.has_value(), one->stored_bytes, std::string_view(one->name));
  });
  names.resize(std::min(names.size(), kMostNamesInMetrics));
  std::string text;
  const auto add = [&](std::string_view metric, auto bytes_of) {
    text += fmt::format("# TYPE upwell_usage_{}_bytes gauge\n", metric);
    for (const RoomUsage* room : names) {
      if (const std::optional<std::int64_t> bytes = std::invoke(bytes_of, *room))
        text +=
            fmt::format("upwell_usage_{}_bytes{{name={}}} {}\n", metric, Label(room->name), *bytes);
    }
  };
  add("stored", &RoomUsage::stored_bytes);
  add("live", &RoomUsage::live_bytes);
  add("history", &RoomUsage::history_bytes);
  add("unarchived", &RoomUsage::unarchived_bytes);
  add("charged", &RoomUsage::charged_bytes);
  add("quota", &RoomUsage::quota_bytes);
  text += "# TYPE upwell_usage_snapshot_bytes gauge\n";
  for (const RoomUsage* room : names) {
    for (const auto& [user, bytes] : room->snapshots) {
      text += fmt::format("upwell_usage_snapshot_bytes{{name={},user={}}} {}\n", Label(room->name),
                          Label(user), bytes);
    }
  }
  return text;
}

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
