#include "report/dashboard.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "base/histogram.h"
#include "config/quantity.h"
#include "report/loads.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxSweepsShown = 40;

// Words for the counters of one node or of all: as totals, or as rates if `seconds` is not zero.
class Reading {
 public:
  Reading(const Counters& counters, double seconds) : counters_(counters), seconds_(seconds) {}

  double operator[](const std::string& name) const { return CounterOf(counters_, name); }

  std::string Events(const std::string& name) const {
    return fmt::format(seconds_ > 0 ? fmt::runtime("{:.0f}/s") : fmt::runtime("{:.0f}"), Per(name));
  }
  std::string Flow(const std::string& name) const {
    return FormatSize(Per(name)) + (seconds_ > 0 ? "/s" : "");
  }
  std::string Share(const std::string& part, const std::string& whole) const {
    if ((*this)[whole] == 0) return "-";
    return fmt::format("{:.1f}%", 100 * (*this)[part] / (*this)[whole]);
  }
  std::string Wait() const {
    if ((*this)["reads"] == 0) return "-";
    return fmt::format("{:.2f} ms", (*this)["read_wait_ns"] / (*this)["reads"] / 1e6);
  }
  std::string P99(const std::string& histogram) const {
    const auto count = [&](std::string_view bound) {
      return (*this)[Histogram::Bucket(histogram, bound)];
    };
    double above = 0;
    for (const std::string_view bound : Histogram::kBounds) above += count(bound);
    if (above == 0) return "-";
    const double allowed = above / 100;
    for (const std::string_view bound :
         std::span(Histogram::kBounds).first(Histogram::kBounds.size() - 1)) {
      above -= count(bound);
      if (above <= allowed) return fmt::format("under {} s", bound);
    }
    return "longer";
  }
  std::string Use(const std::string& tier) const {
    return fmt::format("{} of {}", Share(tier + "_used_bytes_now", tier + "_cap_bytes_now"),
                       FormatSize((*this)[tier + "_cap_bytes_now"]));
  }

 private:
  double Per(const std::string& name) const {
    return seconds_ > 0 ? (*this)[name] / seconds_ : (*this)[name];
  }

  const Counters& counters_;
  double seconds_;
};

// The busiest node's reads, or bytes sent, over the mean.
std::string Skew(const ClusterStatus& changes, const Reading& total) {
  if (total["reads"] == 0) return "-";
  const auto answering = std::ranges::count_if(
      changes.nodes, [](const NodeStatus& node) { return !node.counters.empty(); });
  double skew = 0;
  for (const NodeStatus& node : changes.nodes) {
    for (const char* name : {"reads", "sent_bytes"}) {
      skew =
          std::max(skew, CounterOf(node.counters, name) * answering / std::max(total[name], 1.0));
    }
  }
  return fmt::format("{:.2f}", skew);
}

std::vector<std::string> NodeRow(const NodeStatus& node, double seconds) {
  std::vector<std::string> row = {std::to_string(node.id) + (node.committer ? "*" : ""),
                                  node.address, node.rack.empty() ? "-" : node.rack, node.state,
                                  fmt::format("{}/{}", node.shards_owned, node.shards_held)};
  if (node.counters.empty()) return row;
  const Reading own(node.counters, seconds);
  row.insert(
      row.end(),
      {own.Events("reads"), own.Share("reads_ready", "reads"), own.Wait(), own.Flow("sent_bytes"),
       FormatSize(own["memory_used_bytes_now"]), FormatSize(own["peak_resident_bytes_now"]),
       FormatSize(own["disk_used_bytes_now"]), FormatSize(own["backlog_bytes_now"])});
  return row;
}

}  // namespace

// Levels stay as they are. A node that is new, or has restarted, counts from zero.
Counters DashboardMaker::ChangeOf(const NodeStatus& node) const {
  Counters change = node.counters;
  const auto last = last_.find(node.id);
  if (last == last_.end() || last->second.pid != node.pid) return change;
  for (auto& [name, value] : change) {
    if (name.ends_with("_now")) continue;
    value = std::max<std::int64_t>(0, value - CounterOf(last->second.counters, name));
  }
  return change;
}

Dashboard DashboardMaker::Next(const ClusterStatus& status,
                               std::chrono::steady_clock::time_point now) {
  const double seconds = last_at_ ? Seconds(now - *last_at_) : 0;
  last_at_ = now;
  Dashboard dashboard = {
      .health = Judge(status),
      .period =
          seconds > 0 ? fmt::format("over the last {:.1f} s", seconds) : "since the nodes started",
      .nodes = {{"NODE", "ADDRESS", "RACK", "STATE", "OWNS/HOLDS", "READS", "READY", "WAIT", "SENT",
                 "MEMORY", "PEAK RSS", "DISK", "BACKLOG"}}};
  dashboard.loads = LoadTable(status);
  ClusterStatus changes = status;
  for (NodeStatus& node : changes.nodes) {
    Counters change = ChangeOf(node);
    if (!change.empty()) last_[node.id] = {node.pid, std::move(node.counters)};
    node.counters = std::move(change);
    dashboard.nodes.push_back(NodeRow(node, seconds));
    dashboard.advice.insert(node.advice.begin(), node.advice.end());
  }
  // Each node's first sweep, then each one's second, and so on.
  for (std::size_t rank = 0; rank < kMaxSweepsShown; ++rank) {
    for (const NodeStatus& node : status.nodes) {
      if (rank >= node.sweeps.size() || dashboard.sweeps.size() == kMaxSweepsShown) continue;
      dashboard.sweeps.push_back(fmt::format("node {}: {}", node.id, node.sweeps[rank]));
    }
  }
  const Counters totals = Totals(changes);
  const Reading total(totals, seconds);
  dashboard.figures = {
      {"Reads", total.Events("reads")},
      {"Ready in memory", total.Share("reads_ready", "reads")},
      {"Waited for disk", total.Share("reads_disk", "reads")},
      {"Waited for archive", total.Share("reads_archive", "reads")},
      {"Mean wait", total.Wait()},
      {"Skew", Skew(changes, total)},
      {"Read wait, p99", total.P99("read_wait")},
      {"Commit, p99", total.P99("commit")},
      {"Memory", total.Use("memory")},
      {"Disk", total.Use("disk")},
      {"Loaded from disk", total.Flow("disk_read_bytes")},
      {"Loaded from archive", total.Flow("archive_read_bytes")},
      {"Prefetched", total.Flow("prefetch_bytes")},
      {"Prefetched in vain", total.Flow("prefetch_unused_bytes")},
      {"Already at the reader", total.Events("reads_already_there")},
      {seconds > 0 ? "Sent ahead in vain, ever" : "Sent ahead in vain",
       FormatSize(total["read_ahead_vain_bytes_now"])},
      {"Written, all copies", total.Flow("staged_bytes")},
      {"Archived", total.Flow("archive_written_bytes")},
  };
  return dashboard;
}

std::string FormatDashboard(const Dashboard& dashboard, bool in_full) {
  std::string text;
  for (const std::string& sentence : dashboard.health.sentences) text += Printable(sentence) + "\n";
  Table figures;
  for (std::size_t i = 0; i < dashboard.figures.size(); ++i) {
    if (i % 2 == 0) figures.emplace_back();
    const auto& [label, value] = dashboard.figures[i];
    figures.back().insert(figures.back().end(), {"  " + label, value});
  }
  text += fmt::format("\nFigures {}:\n{}\n{}", dashboard.period, FormatTable(figures),
                      FormatTable(dashboard.nodes));
  if (in_full && !dashboard.loads.empty()) text += "\n" + FormatTable(dashboard.loads);
  for (const std::string& advice : dashboard.advice) text += "\n" + Printable(advice) + "\n";
  if (in_full && !dashboard.sweeps.empty()) {
    text += "\nSweeps being followed:\n";
    for (const std::string& sweep : dashboard.sweeps) text += "  " + Printable(sweep) + "\n";
  }
  return text;
}

}  // namespace upwell
