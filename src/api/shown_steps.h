// Which steps a reader shows. Datasets, exports, mirrors, views and the server all ask here.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "upwell/group_steps.h"

namespace upwell {

enum class Shows : std::uint8_t {
  kStanding,           // The steps that are not withdrawn.
  kPublished,          // Only published steps, and every variable must be known to be in a run.
  kPublishedOrStatic,  // The same, but variables that show no sign of steps are static fields.
};

struct ShownRun {
  static ShownRun Of(const GroupSteps& run, bool published);

  std::string name;  // Of the group that holds the dimension.
  std::string dim;
  std::int64_t length = 0;
  std::set<std::uint64_t> labels = {};
  RangeSet steps = {};
  RangeSet readable = {};  // Those of the steps that none of its arrays has dropped.
  bool is_idle = false;    // It has cells, and shows no step.
};

using ShownRuns = std::map<std::string, ShownRun>;  // Of one group, by dimension.

// These two answer by group. The arrays of a listing that has no groups are in the group "".
std::map<std::string, GroupSteps> RunsAlong(const Listing& listing, const std::string& dim);
// Each run is judged by its own steps, and any other dimension shows whole. Fails only if a group
// may be a run that has yet to publish, or else hold static fields. A later commit may end that.
Result<std::map<std::string, ShownRuns>> ShownRunsOf(const Listing& listing, Shows shows);

// By axis, the indices at which an array shows its cells. `runs` are those of its group. A label
// has no gaps up to its run's last step.
std::vector<RangeSet> ShownSteps(const ArrayInfo& array, const ShownRuns& runs);

// The steps that have not been dropped.
RangeSet KeptSteps(const ArrayInfo& array);
// All but those that are known to hold no cells.
RangeSet WrittenSteps(const ArrayInfo& array);
// The steps that are not withdrawn.
RangeSet StandingSteps(const ArrayInfo& array);
// The steps that it has withdrawn and not written again.
RangeSet UndoneSteps(const ArrayInfo& array);
// Of a packed array with no marker, the steps that a run's growth or a restart has left without
// cells. Their fill would be unpacked to a value. A step that it has published may hold that value.
RangeSet UnmarkedGaps(const ArrayInfo& array);
// By dimension, the steps that read as missing: those, and `ArrayInfo::outdated`.
std::map<std::string, RangeSet> StaleSteps(const ArrayInfo& array);
// The steps after its own last published one. The public gets none of them, whatever its run shows.
RangeSet WithheldSteps(const ArrayInfo& array);

}  // namespace upwell
