# A delayed write committed again when a dask worker died

**Found** in 0.3.0 by a tester, which was a model (`python/dask_worker_death_commits_write_twice`).

**How it showed.** Dask reran a finished `sst + 1`, which so added 2.

**Cause.** Nothing about the write outlived its tasks.

**Fix.** Each `Delayed` has a key in the scheduler's metadata, which lasts just as long as the scheduler can rerun it. A
finished write does nothing more. If a worker died during the commit itself, the rerun raises `OutcomeUnknown`. It covers
atomic writes, blocks and delayed replacements.

Rejected: a mark in the catalog. If the commit makes it, nobody knows when to remove it. If the commit removes it, cleaning
up makes a write that never ran look done.

**Cost.** One question to the scheduler for each block, and a few bytes there for each write. To compute one `Delayed` twice
on one scheduler writes once.

**Test.** `test_a_write_that_dask_runs_again_commits_once` in `tests/python/datasets/test_planned_writes.py`.
