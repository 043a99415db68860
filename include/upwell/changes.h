// What a program needs to keep a copy up to date: which cells were written since it last looked.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

#include "upwell/box.h"

namespace upwell {

// A place in one cluster's log. It may be stored for any length of time, and costs the cluster
// nothing.
struct LogPlace {
  std::uint64_t cluster = 0;
  std::uint64_t life = 0;  // As in `Listing`.
  std::uint64_t version = 0;
  // The version at which each node last started, with a random number of that start.
  std::map<std::uint64_t, std::uint64_t> starts = {};
  // The same for the last few hundred starts of any nodes. A stored place does not need these.
  std::map<std::uint64_t, std::uint64_t> recent_starts = {};

  // False if the cluster has been recovered since, or is seen to have been put back to a copy. Its
  // versions then name other writes than they did.
  bool Follows(const LogPlace& earlier) const {
    const auto was_known = [&](const auto& start) {
      const auto known = earlier.starts.find(start.first);
      return known != earlier.starts.end() && known->second == start.second;
    };
    const auto later = recent_starts.upper_bound(earlier.version);
    return cluster == earlier.cluster && life == earlier.life && version >= earlier.version &&
           std::all_of(starts.begin(), starts.upper_bound(earlier.version), was_known) &&
           (later == recent_starts.begin() || was_known(*std::prev(later)));
  }

  // Whether it still knows of a start from before then. If not, `Follows` cannot see a copy.
  bool Remembers(const LogPlace& earlier) const {
    return starts.upper_bound(0) != starts.upper_bound(earlier.version) ||
           recent_starts.begin() != recent_starts.upper_bound(earlier.version);
  }
};

// By array. The boxes have no strides. They may overlap, hold other cells too, and reach past the
// array's shape.
using WrittenBoxes = std::map<std::uint64_t, std::vector<Box>>;

}  // namespace upwell
