// From level 6 on, it counts as a restart of an array when its cells come to mean something else:
// it gets other units or another packing, or one of its labels changes. Every read hears of
// restarts, so a reader that has kept the labels looks at them again only then.
//
// From level 7 on, a label also has a generation, which each write raises that replaces some of its
// cells with others. Its entry lists where, so a reader holds that number in place of the cells.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "log/state/commit_rules.h"
#include "log/state/state.h"

namespace upwell {

// Whether it has one entry for each step. Readers may take it for the run's clock though nothing
// declares it a label, as with WRF's `Times`. So restarts and reverts raise its generation too.
bool MayDateSteps(const ArrayEntry& array);

// For a recovery. The lost log may have given each label further cells, which readers have seen.
void NoteUndoneLabels(LogState& state);

// Remembers its answers, for which it walks whole groups. So make one for all the arrays of a
// change. Must not outlive the catalog.
class LabelTest {
 public:
  explicit LabelTest(const Catalog& catalog) : catalog_(catalog) {}

  // Quick, and true of every label that a reader shows. Only a field without published steps is
  // shown as the label of the groups below it when its own group does not call it one.
  bool MayBeLabel(const ArrayEntry& array);
  bool HasGeneration(const ArrayEntry& array) { return MayDateSteps(array) || MayBeLabel(array); }
  // Whether a write of `box` replaces cells of a label, or of what may be a clock.
  bool OverwritesLabel(const ArrayEntry& array, const Box& box);

 private:
  const Catalog& catalog_;
  std::map<std::pair<std::string, std::optional<int>>, std::set<std::string>> named_;
  std::map<ArrayId, bool> is_label_or_clock_;
};

// Call once the change has been accepted and installed. `before` is the catalog that it met.
// A label's own count rises only for its own changes, and not for those of its labels.
// `compared` is as in `WriteChecker`.
void NoteRelabelled(LogState& state, const Catalog& before, const CommittedWrite& write,
                    const std::map<std::size_t, Box>& compared);

}  // namespace upwell
