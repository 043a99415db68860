# Open: parts that agree on new labels are refused

**Found** before 0.4.0 by a tester, which was a model. [A fix](bug-part-relabels-anothers-values.md) caused it, whose bug was worse.

**How it shows.** Tickets rewrite a coordinate in tiles that have halos, or that interleave. Their commit is refused, and nothing changes.

**Cause**, from reading. Each part notes one span and one digest of its labels, so two that overlap cannot be compared. No fix was tried.

**Test.** `test_parts_that_agree_may_rewrite_labels` in `tests/python/test_parts_and_labels.py`, expected to fail.
