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

  // False if the cluster has been recovered since, or is seen to have been put back to a copy. Its
  // versions then name other writes than they did.
  bool Follows(const LogPlace& earlier) const {
    return cluster == earlier.cluster && life == earlier.life && version >= earlier.version &&
           std::all_of(starts.begin(), starts.upper_bound(earlier.version), [&](const auto& start) {
             const auto known = earlier.starts.find(start.first);
             return known != earlier.starts.end() && known->second == start.second;
           });
  }
};

// By array. The boxes have no strides. They may overlap, hold other cells too, and reach past the
// array's shape.
using WrittenBoxes = std::map<std::uint64_t, std::vector<Box>>;

}  // namespace upwell
