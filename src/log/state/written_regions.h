// Remembers where arrays were written: to tell an overwrite from a first write, and so that a
// revert need only touch what has changed since its moment.
#pragma once

#include <vector>

#include "log/state/commit_rules.h"
#include "log/state/state.h"

namespace upwell {

// Whether a write of the box would now count as an overwrite. See docs/internals/steps.md.
bool WouldOverwrite(const HistoryState& history, const ArrayEntry& array, const Box& box);

// Follows one write after another, and keeps its buffer between them.
class WriteTracker {
 public:
  // Call first. `before` is the catalog that the change met.
  void Judge(LogState& state, const Catalog& before, const CommittedWrite& write, bool is_revert);
  bool Overwrites(std::size_t part) const { return verdicts_[part].filled_since == Version{}; }
  // Call once the change has its moment, if it gets one.
  void Record(LogState& state, const CommittedWrite& write) const;

 private:
  struct Verdict {
    Version filled_since{};  // When its steps were first written. Zero if it overwrites.
    bool was_dense = false;  // Whether its steps count as written all over, before it and after.
    bool is_dense = false;
    Range dense_steps;  // Which those are. They may be more than the part's own.
  };
  std::vector<Verdict> verdicts_;  // For each part.
};

// Where an array that the moment of that version sees may differ from it. The boxes may overlap.
struct WrittenSince {
  std::vector<Box> added;  // Here, only cells that the moment takes for unwritten may differ.
  std::vector<Box> changed;
  Version last_write{};  // Zero unless it has had so many regions that they may have been joined.
};
WrittenSince RegionsSince(const HistoryState& history, ArrayId array, Version moment);

// Call when the level rises to 8, since lower ones may have left out boxes. Any further write to
// those steps then counts as an overwrite.
void ForgetFillings(HistoryState& history);

// Takes time in proportion to what is remembered, so it is for checkpoints.
void ForgetNeedlessRegions(LogState& state);

}  // namespace upwell
