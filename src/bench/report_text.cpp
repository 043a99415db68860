// A run's figures as plain text.
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"
#include "bench/report.h"

namespace upwell::bench {
namespace {

// Scales the figure, and shows a dash for one that has no meaning.
std::string Show(const Figures& figure, fmt::format_string<double> format, double scale = 1) {
  return figure.is_null() ? "-" : fmt::format(format, figure.get<double>() * scale);
}

std::string Percent(const Figures& share) { return Show(share, "{:.2f}%", 100); }
std::string Times(const Figures& ratio) { return Show(ratio, "{:.3f}"); }
std::string Mib(const Figures& bytes) { return Show(bytes, "{:.0f} MiB", 1.0 / kMiB); }

std::string Ms(const Figures& spread, const char* name) {
  return Show(spread.is_null() ? spread : spread[name], "{:.2f}");
}

std::string Spread(const Figures& spread) {
  if (spread.is_null()) return "-";
  return fmt::format("mean {}, p50 {}, p99 {}, max {} ms", Ms(spread, "mean"), Ms(spread, "p50"),
                     Ms(spread, "p99"), Ms(spread, "max"));
}

// Escapes control characters, which a terminal would obey.
std::string Plain(const std::string& text) {
  const std::string quoted = fmt::format("{:?}", text);
  return quoted.substr(1, quoted.size() - 2);
}

std::string Peaks(const Figures& peaks) {
  if (peaks.empty()) return "-";
  const auto [least, most] = std::minmax_element(peaks.begin(), peaks.end());
  return fmt::format("{} to {} a node", Mib(*least), Mib(*most));
}

std::string KindsTable(const Figures& kinds) {
  constexpr const char* kRow = "{:<12}{:>8}{:>8}{:>9}{:>10}{:>9}{:>9}{:>9}{:>9}{:>10}\n";
  std::string table = fmt::format(kRow, "kind", "reads", "writes", "stall", "slowdown", "ready",
                                  "mean ms", "p50 ms", "p99 ms", "max ms");
  for (const auto& [name, kind] : kinds.items()) {
    const Figures& waits = kind[kind["reads"] == 0 ? "write_ms" : "wait_ms"];
    table += fmt::format(kRow, Plain(name), kind["reads"].dump(), kind["writes"].dump(),
                         Percent(kind["stall_share"]), Times(kind["slowdown_p99"]),
                         Percent(kind["ready_rate"]), Ms(waits, "mean"), Ms(waits, "p50"),
                         Ms(waits, "p99"), Ms(waits, "max"));
  }
  return table;
}

}  // namespace

std::string ReportText(const Figures& f) {
  std::string text = fmt::format("{} on {} nodes of {}: {} s, timed from {} s\n\n",
                                 Plain(f["workload"]), f["nodes"].dump(), Mib(f["memory_bytes"]),
                                 Show(f["length_s"], "{:.0f}"), Show(f["warmup_s"], "{:g}"));
  const auto row = [&](std::string_view name, const std::string& value) {
    text += fmt::format("{:<17}{}\n", name, value);
  };
  row("stall share", Percent(f["stall_share"]));
  row("slowdown, p99", Times(f["slowdown_p99"]));
  row("ready rate", Percent(f["ready_rate"]));
  row("wait", Spread(f["wait_ms"]));
  row("  during a step", Spread(f["burst_wait_ms"]));
  row("step time", Spread(f["step_ms"]));
  row("freshness", Spread(f["freshness_ms"]));
  row("loaded", fmt::format("{}, {} times Belady's {}", Mib(f["loaded_bytes"]),
                            Times(f["loaded_over_belady"]), Mib(f["belady_bytes"])));
  row("  read from", fmt::format("disk {}, the archive {}", Mib(f["disk_read_bytes"]),
                                 Mib(f["archive_read_bytes"])));
  row("unused prefetch",
      fmt::format("{} of {}", Percent(f["unused_prefetch"]), Mib(f["prefetch_bytes"])));
  row("skew", fmt::format("{}, with {} sent to clients and {} between nodes", Times(f["skew"]),
                          Mib(f["sent_bytes"]), Mib(f["peer_sent_bytes"])));
  row("backlog", Mib(f["backlog_bytes"]));
  row("peak resident", Peaks(f["peak_resident_bytes"]));
  row("failovers",
      fmt::format("{} nodes expelled, {} changes of committer; {} expelled before the run",
                  f["failovers"].dump(), f["takeovers"].dump(), f["earlier_failovers"].dump()));
  row("driver's lag", Spread(f["driver_lag_ms"]));
  text += '\n' + KindsTable(f["kinds"]) + '\n';
  for (const auto& [error, count] : f["errors"].items()) {
    text += fmt::format("{} x {}\n", count.dump(), Plain(error));
  }
  return text + fmt::format("{}: {} wrong reads, {} failed operations, {} lost cells\n",
                            IsClean(f) ? "Passed" : "FAILED", f["wrong_reads"].dump(),
                            f["failed_ops"].dump(), f["lost_cells"].dump());
}

}  // namespace upwell::bench
