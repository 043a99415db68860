# A write by labels landed on a step that had got another label

**Found** in 0.3.0 by a tester, which was a model (`core/slow_write_by_label_lands_on_other_hour`).

**How it showed.** While dask computed a correction of hour 12, the model restarted and put hour 9 there. The correction
overwrote it.

**Cause.** The labels were no condition of the commit. Earlier work on 0.4.0 made the script pass, but gave the condition up
at the fourth try, so that appends could not starve the write. A drop by date had no condition at all.

**Fix.** A condition can now let growth pass, and fail only if the array's count of restarts has moved, which a new label of
a coordinate now counts as too. Writes by label and drops by date always carry it.

**Cost.** Until an upgrade is finished the condition also fails on growth, so steady appends may delay or fail such a call.

**Test.** `test_labels_stay_a_condition_however_often_a_write_tries` and the two tests after it, in
`tests/python/datasets/test_planned_writes.py`.
