// A set of integers, kept as runs.
#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/btree_map.h>

#include "upwell/box.h"

namespace upwell {

class RangeSet {
 public:
  // A set of many runs is copied with its array's entry, so it takes few allocations.
  using Runs = absl::btree_map<std::int64_t, std::int64_t>;

  RangeSet() = default;
  RangeSet(std::int64_t start, std::int64_t stop) { Add(start, stop); }
  static RangeSet Of(const std::vector<Range>& runs);

  // Each takes start..stop-1.
  void Add(std::int64_t start, std::int64_t stop);
  void Remove(std::int64_t start, std::int64_t stop);
  // Removes the indices of `range`. Stops half way, and gives false, once that has split a run and
  // left more than `most_runs`.
  [[nodiscard]] bool RemoveWithin(const Range& range, std::size_t most_runs);
  // Removes all that `other` lacks.
  void Intersect(const RangeSet& other);
  // Removes the shortest runs until no more than `count` are left.
  void KeepLongestRuns(std::size_t count);

  // Whether all of start..stop-1 is in the set. Requires `start < stop`.
  bool Covers(std::int64_t start, std::int64_t stop) const;
  // Whether any index of `range` is in the set.
  bool Touches(const Range& range) const;
  // How many of start..stop-1 are in the set.
  std::int64_t CountIn(std::int64_t start, std::int64_t stop) const;

  bool empty() const { return runs_.empty(); }
  // One past its last index, or zero.
  std::int64_t stop() const { return empty() ? 0 : runs_.rbegin()->second; }
  bool operator==(const RangeSet&) const = default;

  // From start to stop. Runs neither overlap nor touch.
  const Runs& runs() const { return runs_; }
  std::vector<Range> Ranges() const;

  friend RangeSet operator&(const RangeSet& set, const RangeSet& other);
  friend RangeSet operator-(const RangeSet& set, const RangeSet& other);

 private:
  Runs::const_iterator FirstEndingAfter(std::int64_t index) const;

  Runs runs_;
};

RangeSet operator|(RangeSet set, const RangeSet& other);

}  // namespace upwell
