#include "placement/weights.h"

#include <algorithm>

namespace upwell {

std::map<NodeId, std::int64_t> BurdensOfACopy(const LogState& state,
                                              const std::set<NodeId>& nodes) {
  constexpr double kOfLargestDisk = 64;
  constexpr double kMostTimesSmaller = 1024;
  const auto disk_of = [&](NodeId node) {
    return static_cast<double>(state.nodes.at(node).registration.disk_bytes());
  };
  double largest = 0;
  for (const NodeId node : nodes) largest = std::max(largest, disk_of(node));
  const bool all_tell = std::ranges::all_of(nodes, [&](NodeId node) { return disk_of(node) > 0; });
  std::map<NodeId, std::int64_t> burdens;
  for (const NodeId node : nodes) {
    const bool is_smaller = all_tell && disk_of(node) < largest * 7 / 8;
    const double times = is_smaller ? std::min(largest / disk_of(node), kMostTimesSmaller) : 1;
    burdens[node] = static_cast<std::int64_t>(kOfLargestDisk * times);
  }
  return burdens;
}

}  // namespace upwell
