# Blocks of a write that had failed landed over newer cells

**Found** before 0.4.0 by testers, which were models (`failed-write-overwrites-its-retry`).

**How it showed.** One block of `to_upwell(atomic=False)`, or of a new dataset's `Delayed`, failed, or the user pressed Ctrl-C.
The user wrote the right cells. Seconds later a slow block of the failed call overwrote them. A block on a paused worker
could do the same after a write that had succeeded.

**Cause.** Dask does not stop running tasks, and each block committed straight to the array. It asked the scheduler whether
the write was done, but that knows nothing of failures, and a pause can follow the question.

**Fix.** Blocks go to a hidden copy, a new one for each run, and the last task copies them in. Each block says which copy it is
in, since dask may hand a task of one run to the next. A block commits only while a small array, the gate, exists. The last
task deletes that first, so no block that has read new cells gets into the copy. Its own commits in turn depend on the copy,
which a second run of that task deletes, as does a call that raises. A dataset that is computed at once is hidden anyway, and
needs only the gate.

**Cost.** Such cells are written twice and read once, and one task with eight threads does the second write. They take room
twice meanwhile. If that task's worker dies, the write ends with `OutcomeUnknown`. A `Delayed` that fails and is never
run again leaves its copy in `.staging`. A dataset from dask arrays takes one more commit. None of this was timed.

**Test.** `test_late_blocks_of_a_failed_write_land_nowhere` and the two tests after it, in `tests/python/datasets/test_planned_writes.py`.
