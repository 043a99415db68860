// Says in plain words whether a cluster's data is safe, and what is behind.
#pragma once

#include <string>
#include <vector>

#include "base/counters.h"
#include "upwell/info.h"

namespace upwell {

struct Health {
  bool safe = false;     // Every write has two copies that answer, or is archived, as far as known.
  bool healthy = false;  // Safe, with all copies, no node down and no problem reported.
  // Healthy, but for risks that no wait can end. An upgrade goes on to the next node after this.
  bool settled = false;
  std::vector<std::string> sentences;
};

Health Judge(const ClusterStatus& status);

// The sums over all nodes. Those that users rely on are always there.
Counters Totals(const ClusterStatus& status);

// Zero if it is missing.
std::int64_t CounterOf(const Counters& counters, const std::string& name);

// As `upwell status --json` prints it.
std::string StatusJson(const ClusterStatus& status);

}  // namespace upwell
