// From level 7 on: carries out what the rule for restarts asks of one change. Steps are emptied,
// freed ones hold cells again, and arrays get new marks. log/datasets/attempts.h has the rule.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "log/state/catalog_draft.h"
#include "log/state/commit_rules.h"

namespace upwell {

// It refers to nothing that it was made from.
class Renewal {
 public:
  using Place = std::pair<ArrayId, int>;  // With the axis of its steps.

  struct Steps {
    RangeSet renewed = {};    // To be emptied. Requires an array that was there before the change.
    bool is_written = false;  // The change writes cells to some of them.
    bool is_label = false;    // It keeps the cells that it has.
    std::function<void(CatalogDraft&, ArrayEntry&)> remark = {};
    std::string run = {};  // From level 8 on, each must keep some of what is written to it.
  };
  using Plan = std::map<Place, Steps>;

  // `after` has the change's edits, and `state` does not. Fails with kDropped for a write to a
  // dropped step that is not withdrawn, with kInvalidArgument if it publishes a mixed step, and
  // with kLimitExceeded if it is too much for one commit.
  static Result<Renewal> Of(const LogState& state, const Catalog& after, const pb::Change& change,
                            const CommittedWrite& write);

  bool empty() const { return steps_.empty(); }
  // They come before the change's own parts.
  const std::vector<CommittedWrite::Part>& clears() const { return clears_; }

  // For the end of the change's edits, before windows move.
  Status Apply(CatalogDraft& draft) const;
  // Fails with kDropped if a window frees at once all that the change writes to those steps.
  Status CheckSomeAreKept(const Catalog& settled) const;

 private:
  Status AddClears(const LogState& state, const Catalog& after, const CommittedWrite& write);

  Plan steps_;
  std::vector<CommittedWrite::Part> clears_;
  std::set<Place> cleared_;
  // By run, the last step of each array that writes renewed ones.
  std::map<std::string, std::map<ArrayId, std::int64_t>> last_written_;
};

// Adds the indices of `steps` that are `among` those. False if that makes too many runs.
bool AddAmong(const Range& steps, const RangeSet& among, RangeSet& to);
Status TooScattered(const ArrayEntry& array);

bool FillsItsSteps(const CommittedWrite::Part& part, int axis);
// What it takes to empty them.
std::int64_t ChunksOfSteps(const ArrayEntry& array, int axis, const RangeSet& steps);

}  // namespace upwell
