// Says where new steps go, for every language and every way in. See docs/internals/steps.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/range_set.h"
#include "upwell/result.h"

namespace upwell {

// Missing, a number, or text.
using StepLabel = std::variant<std::monostate, long double, std::string>;

inline bool IsPresent(const StepLabel& label) { return label.index() != 0; }
std::string ToString(const StepLabel& label);

// One coordinate along the steps.
struct LabelColumn {
  // Missing where `stored` ends.
  const StepLabel& At(std::int64_t step) const;

  std::string name;
  bool is_index = true;  // Named after the dimension. Any other holds dates.
  bool holds_dates = false;
  std::vector<StepLabel> stored = {};
  std::vector<StepLabel> given = {};  // One for each new step.
};

// All that placing knows of a run. Which of its steps have been freed is no part of that.
struct StepTable {
  // The coordinate that tells the steps apart, or null.
  const LabelColumn* Key() const;
  // Whether new steps at `start` give that one of them the labels that it has.
  bool KeepsLabels(std::int64_t step, std::int64_t start) const;
  // The first of the withdrawn steps at the end, or else the end.
  std::int64_t FirstFreeStep() const;
  // Whether the key only rises or only falls, in the steps that are not withdrawn. Requires one.
  bool IsInOrder() const;

  std::int64_t length = 0;
  RangeSet withdrawn = {};  // By all variables.
  // Where the run went back to. Withdrawn steps before that have been passed over.
  std::int64_t next = 0;
  std::vector<LabelColumn> columns = {};  // The outermost first.
  // If it is not zero, the key's labels rise by just this much from step to step.
  long double interval = 0;
  RangeSet gaps = {};  // With an interval, the steps that no variable has written or withdrawn.
};

struct PlaceRequest {
  std::int64_t count = 1;
  std::optional<std::int64_t> step = {};  // The caller has chosen it, so it is only checked.
  bool repeat_labels = false;             // They may repeat, or go back.
  // Whatever counts the steps must not go back, since their order decides which are freed.
  bool order_matters = false;
  // A second time that is earlier than the first is late, and begins no run backwards.
  bool starts_forwards = false;
};

// The index of the first new step. The others follow it. Fails with kInvalidArgument if a label
// would be there twice or out of order, and with kOutOfRange if `step` would leave a gap.
Result<std::int64_t> PlaceSteps(const StepTable& table, const PlaceRequest& request);

// The key's labels for the steps that must be added, unwritten, before the new ones can be placed.
// Fails with kInvalidArgument if they are so many that the new time is likely a slip.
Result<std::vector<StepLabel>> LabelsOfGap(const StepTable& table, const PlaceRequest& request);

}  // namespace upwell
