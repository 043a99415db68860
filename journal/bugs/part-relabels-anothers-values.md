# One part rewrote the labels of another's values

**Found** by a tester, which was a model.

**How it showed.** One ticket or rank wrote xarray values, another in the same commit reversed their coordinate, and both were committed.

**Cause.** A part's guard on the labels speaks of the state before the commit. A part that wrote the coordinate itself, or a transaction
with tickets, had no guard.

**Fix.** `AddParts` refuses a commit in which one part relabels a coordinate that another relies on, or in which labels change and two parts
write overlapping spans of them differently. A part carries one digest for each coordinate, so the number of labels does not matter.
Writes from every language are noted, in `AddPartConditions`.

**Cost.** Parts are refused too if they rewrite [long overlapping spans](agreeing-parts-are-refused.md) with the same labels, or other labels than those relied on.

**Left.** Labels that are written for the first time are not compared with another part's values, as they are not with an earlier commit's.

**Tests.** `test_no_part_rewrites_the_labels_of_anothers_values` in `tests/python/writers/test_parts_and_labels.py`.
