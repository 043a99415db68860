// From level 7 on: the first write to a step after a restart begins that step anew. The array's old
// cells there become fill, a step that had been freed holds cells again, and the run's other
// variables cannot publish it with their old cells.
#pragma once

#include <map>
#include <vector>

#include "log/state/catalog_draft.h"
#include "log/state/commit_rules.h"

namespace upwell {

// What one change begins anew. It refers to nothing that it was made from.
class Renewal {
 public:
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
  class Planner;
  using Place = std::pair<ArrayId, int>;  // With the axis of its steps.

  struct Steps {
    RerunMarks marks = {};  // As the change leaves them, had it published nothing.
    RangeSet renewed = {};
    RangeSet written = {};
    RangeSet resumed = {};           // Written for the first time since a second `unpublish`.
    RangeSet withheld = {};          // They count as not written again.
    RangeSet published = {};         // By it, or by its run if it is ordered otherwise.
    std::int64_t last_written = -1;  // Of all its steps, if some `written` ones are renewed.
    bool is_label = false;           // It keeps its cells.
    bool is_cleared = false;
    bool ends_restart = false;  // Its run has published since, even if it has not.
  };

  Status AddClears(const Catalog& before, const Catalog& after, const CommittedWrite& write);

  std::map<Place, Steps> steps_;
  std::vector<CommittedWrite::Part> clears_;
};

}  // namespace upwell
