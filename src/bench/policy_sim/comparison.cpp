#include "bench/policy_sim/comparison.h"

#include <fmt/format.h>

#include <array>
#include <future>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "bench/policy_sim/simulation.h"

namespace upwell::bench {
namespace {

constexpr std::array<std::pair<Contender, const char*>, 7> kContenders{{
    {Contender::kForecast, "forecast"},
    {Contender::kForeseen, "+ in the client"},
    {Contender::kDeclared, "declared"},
    {Contender::kAnnounced, "announced"},
    {Contender::kLru, "lru"},
    {Contender::kLruWithReadahead, "lru+readahead"},
    {Contender::kS3Fifo, "s3-fifo"},
}};
constexpr const char* kRow = "{:<16}{:>9}{:>9}{:>14}{:>12}{:>10}{:>9}{:>13}\n";

std::string Percent(double share) { return fmt::format("{:.2f}%", 100 * share); }

nlohmann::ordered_json ToJson(const SimulatedWaits& waits) {
  return {{"reads", waits.reads},
          {"stall_share", waits.stall_share()},
          {"ready_rate", waits.ready_rate()},
          {"longest_wait_ms", 1000 * Seconds(waits.longest)}};
}

nlohmann::ordered_json ToJson(const SimulatedFigures& figures) {
  nlohmann::ordered_json json = ToJson(figures.all);
  json.update({{"slowdown_p99", figures.slowdown_p99},
               {"first_reads_share_of_wait",
                Seconds(figures.waited_by_first_reads) / Seconds(figures.all.waited + 1ns)},
               {"loaded_bytes", figures.loaded_bytes},
               {"loaded_over_belady", figures.loaded_over_belady},
               {"unused_prefetch", figures.unused_prefetch},
               {"archive_read_bytes", figures.archive_read_bytes},
               {"first_read_bytes", figures.distinct_bytes},
               {"hints_per_read", figures.hints_per_read}});
  for (const auto& [kind, waits] : figures.by_kind) json["kinds"][kind] = ToJson(waits);
  return json;
}

std::string Row(const char* name, const SimulatedFigures& figures) {
  return fmt::format(kRow, name, Percent(figures.all.stall_share()),
                     Percent(figures.all.ready_rate()), fmt::format("{:.3f}", figures.slowdown_p99),
                     figures.loaded_bytes / kMiB, fmt::format("{:.2f}", figures.loaded_over_belady),
                     Percent(figures.unused_prefetch), figures.archive_read_bytes / kMiB);
}

}  // namespace

void ComparePolicies(const Workload& workload, Duration archive_jitter, bool json,
                     std::ostream& out) {
  std::vector<std::future<SimulatedFigures>> runs;
  for (const auto& [contender, name] : kContenders) {
    runs.push_back(
        std::async(std::launch::async, Simulate, std::cref(workload), contender, archive_jitter));
  }
  nlohmann::ordered_json all;
  std::string table = fmt::format(kRow, "policy", "stall", "ready", "slowdown p99", "loaded MiB",
                                  "/ Belady", "unused", "archive MiB");
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const SimulatedFigures figures = runs[i].get();
    all[kContenders[i].second] = ToJson(figures);
    table += Row(kContenders[i].second, figures);
  }
  out << (json ? all.dump() + "\n" : table);
}

}  // namespace upwell::bench
