// The figures that `status`, `top` and the page show.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "report/health.h"
#include "report/table.h"
#include "upwell/upwell.h"

namespace upwell {

struct Dashboard {
  Health health;
  std::string period;  // What the figures cover, as in "over the last 2.0 s".
  std::vector<std::pair<std::string, std::string>> figures;
  Table nodes;
  Table loads;  // By user and client, over the last few seconds.
  std::vector<std::string> sweeps;
  std::set<std::string> advice;
};

// Turns a series of samples into dashboards.
class DashboardMaker {
 public:
  // The first covers the time since the nodes started. Later ones give rates since the one before.
  Dashboard Next(const ClusterStatus& status, std::chrono::steady_clock::time_point now);

 private:
  struct Sample {
    std::int64_t pid = 0;
    Counters counters;
  };
  Counters ChangeOf(const NodeStatus& node) const;

  std::map<std::uint32_t, Sample> last_;
  std::optional<std::chrono::steady_clock::time_point> last_at_;
};

// `in_full` adds the loads and the sweeps.
std::string FormatDashboard(const Dashboard& dashboard, bool in_full);

}  // namespace upwell
