# A write that had committed raised NotFound when dask reran its reads

**Found by** a tester, which was a model: `replacement_commits_but_raises_not_found`.

**How it showed.** A job replaced a dataset by itself plus one, and its worker died just after the commit. Dask reran the reads, whose dataset was gone.
`NotFound` promises that nothing has changed, so a retry added one twice.

**Cause.** Only the task that commits asked what had become of the write, and a rerun of any earlier task could fail first.

**Fix.** Before it commits, a write gives the scheduler a plugin. When a task fails and one that depends on it has begun a commit, the plugin makes the error `OutcomeUnknown`, and quotes the first.

**Options.** A first task that asks, and that all reads wait for, would mean rewriting the user's graph. Its result could also outlive the dead worker, and then it would not be asked again.

**Cost.** One more message to the scheduler for each write, and a walk through the dependents of each task that fails.

**Test.** `test_a_rerun_that_fails_does_not_deny_the_commit` in `tests/python/test_planned_writes.py`.
