// What an `unpublish`, and the writes after it, make of an array's marks along one axis.
// log/datasets/renewal.h applies them to a whole change.
#pragma once

#include "log/records/records.pb.h"
#include "log/state/catalog.h"

namespace upwell {

// The axis that the edit marks, which may be none of the array's.
int MarkedAxis(const ArrayEntry& array, const pb::Edit::Steps& unpublish);

// A restart supersedes its steps. But if nothing has been published since the last one, it may be
// a slow rank's call or a second crash. So what was written in between stays, and is mixed.
void Supersede(const ArrayEntry& array, const pb::Edit::Steps& unpublish, RerunMarks& marks);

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
  if (marks == RerunMarks()) array.steps.reruns.erase(axis);
}

// Whether a write of `box` may change any of the array's marks.
bool MeetsMarks(const ArrayEntry& array, const Box& box);

}  // namespace upwell
