# A handle that could not be reconnected hung a job on dask.distributed

**Found by** a tester, which was a model: `ended_snapshot_hangs_dask_job`.

**How it showed.** A snapshot without a name ended before the workers got their tasks. The job stayed pending, and never raised `NotFound`.

**Cause.** Unpickling connected and opened the snapshot, and raised if it could not. A worker that fails to unpickle a task drops its link to the scheduler. Only a deleted array put its error off.

**Fix.** Unpickling still connects, so that a copy holds its snapshot from then on. If that fails for any reason, the copy tries again at each use, and raises there. That goes for
clusters, groups, arrays and views, also those of an archive. A copy of a deleted array no longer keeps its first error either.

**Cost.** `pickle.loads` no longer reports a cluster that is away. The first use does, after a second try.

**Test.** `test_a_copy_that_cannot_connect_fails_only_while_it_cannot` and the tests around it, in `tests/python/test_processes.py`.
