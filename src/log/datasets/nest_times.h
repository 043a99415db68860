// From level 8 on: keeps the times that writers tell, and says by them how far a nest has come.
#pragma once

#include "base/range_set.h"
#include "log/state/catalog_draft.h"
#include "log/state/commit_rules.h"
#include "log/state/step_times.h"

namespace upwell {

// A run's coordinate, and the steps that the run has published.
struct TimedRun {
  const StepTimes* times = nullptr;
  TimeScale scale;
  RangeSet published = {};
};

// Of a run's labels, its times are those that move on, and dates rather than a count of steps.
bool TellsTimeBetter(const TimedRun& one, const TimedRun& other);

// The run's steps for which a finer nest has yet to publish one of its own: its next step comes no
// later than they do. None if the nest is not finer, or its times are unknown.
RangeSet StepsAheadOfNest(const TimedRun& run, const TimedRun& nest);

// For a change with edits, before cycles and windows are judged. It passes over what is malformed.
void NoteToldTimes(CatalogDraft& draft, const Rights& rights, const pb::Change& change);

// For any change but a revert, once it has been applied. It notes the times of one without edits,
// and forgets those of an array that was written without a word, as by an older client.
void NoteWrittenTimes(LogState& state, const pb::Change& change, const CommittedWrite& write,
                      bool had_edits);

}  // namespace upwell
