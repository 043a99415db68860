// Reads and edits an array's marks along one axis. log/datasets/attempts.h says what a change makes
// of them.
#pragma once

#include "log/records/records.pb.h"
#include "log/state/catalog.h"

namespace upwell {

// The axis that the edit marks, which may be none of the array's.
int MarkedAxis(const ArrayEntry& array, const pb::Edit::Steps& unpublish);

// Those of the runs in `bounds` that lie `within`.
RangeSet MarkedRuns(const google::protobuf::RepeatedField<std::int64_t>& bounds,
                    const RangeSet& within);

// A mixed step that keeps its cells is whole again once writes have covered it: one by itself, or
// several that do not overlap.
void TallyWrite(const Coords& shape, const Box& box, int axis, RerunMarks& marks);

// The steps have been emptied, or are published.
void Unmark(const RangeSet& steps, RerunMarks& marks);
void NotePublished(const RangeSet& steps, RerunMarks& marks);

// Changes the array's marks along `axis`. It keeps no entry that says nothing.
template <typename Change>
void Remark(ArrayEntry& array, int axis, const Change& change) {
  RerunMarks& marks = array.steps.reruns[axis];
  change(marks);
  if (marks.empty()) array.steps.reruns.erase(axis);
}

// Whether a write to those steps, or of `box`, may change any of the marks.
bool Meets(const RerunMarks& marks, const Range& steps);
bool MeetsMarks(const ArrayEntry& array, const Box& box);

}  // namespace upwell
