// What each edit and each write does to the state of an array's steps. docs/internals/steps.md has
// the table.
#pragma once

#include <map>
#include <set>

#include "grid/labels.h"
#include "log/state/catalog_draft.h"
#include "log/state/commit_rules.h"
#include "log/state/state.h"

namespace upwell {

RangeSet WithdrawnSteps(const ArrayEntry& array);
// By dimension, the steps at which a late variable shows fill, since the model has gone on without.
std::map<std::string, RangeSet> OutdatedSteps(const ArrayEntry& array);
// As `ArrayEntry::Admits`, but a withdrawn step may be written again though it was dropped.
Status AdmitsWrite(const ArrayEntry& array, const Box& box);

// Each of these is part of the edit that `state` is applying.
// After the first, an append or a read that was planned before is refused, as after a resize.
void NoteRestart(const LogState& state, ArrayEntry& array);
void NoteGrowth(const LogState& state, ArrayEntry& array, std::int64_t old_length);
void PublishSteps(const LogState& state, ArrayEntry& array, std::int64_t start, std::int64_t stop);
void WithdrawSteps(const LogState& state, ArrayEntry& array, std::int64_t from);
void NoteEmptied(ArrayEntry& array, const RangeSet& steps);
void NoteNewEpoch(const LogState& state, const ArrayEntry& before, ArrayEntry& array);
Status TakeSteps(const LogState& state, ArrayEntry& array, const pb::Edit::Take& take);

// What is directly in the group, with its attributes.
DatasetSpec DatasetIn(const Catalog& catalog, const std::string& group);
// Whether each is a coordinate of its group, or the bounds of one. A run may store and publish
// those ahead of its steps. Reads all the attributes of their groups.
bool AreAllLabels(const Catalog& catalog,
                  const std::vector<std::shared_ptr<const ArrayEntry>>& arrays);

// Whether nothing but labels has published or withdrawn a step directly in the group.
bool OnlyLabelsRun(const Catalog& catalog, const std::string& group, const std::string& dim);
RangeSet PublishedByAll(const std::vector<std::shared_ptr<const ArrayEntry>>& arrays);

// Has an append that was planned without a late newcomer refused, since it would leave that array's
// cells under another label. From level 8 on, the log sees to those cells itself.
Status OutdateRestarts(CatalogDraft& draft, const ArrayEntry& newcomer);

// See `edit::ExpectShape::untouched`.
std::int64_t UntouchedSteps(const RangeSet& unwritten, const RangeSet& rewritten,
                            const Range& steps);

// The edits by which late arrays keep up with the `edited` ones of their runs.
std::vector<pb::Edit::Resize> GrowthOfLateArrays(const LogState& state, const Catalog& catalog,
                                                 const std::set<ArrayId>& edited);

using NewMarks = std::map<ArrayId, StepMarks>;
// What the change's writes make of the marks in `catalog`, which has its edits. Fails with
// kLimitExceeded if they would be too scattered to keep.
Result<NewMarks> MarkWrittenSteps(const Catalog& catalog, Level level, const pb::Change& change,
                                  const CommittedWrite& write);
// Call once the change has been accepted, and its edits installed.
void NoteWrittenSteps(LogState& state, const pb::Change& change, const NewMarks& marks);

}  // namespace upwell
