# On dask.distributed, a handle that the hooks did not see gave old cells

**Found by** a tester, which was a model: `unnamed_dask_array_reads_old_cells`.

**How it showed.** An array from `da.from_array(handle, name=False)` was persisted, and the cells were overwritten. A new computation gave the old ones.
So did one whose handle lay in a `functools.partial`, and a second `client.submit(f, ds.u)` while the first future lived.

**Cause.** [The hooks](running-dask-job-makes-reads-stale.md) were installed only when dask asked a handle for its token. The search for handles looked only into
dicts, tuples and the objects of three libraries, passed over layers that dask had not expanded, and knew no groups. And `submit` names a call after its arguments.

**Fix.** The first connection installs the hooks, or has them installed when dask is imported. The search follows any object, and a function's closure, defaults
and the global names that it uses, and it finds any kind of handle. `submit` and `map` take a call that holds one for impure, unless the caller says otherwise.

**Options.** Installing when a handle is made or pickled is too early if dask is imported later, and too late for the first `persist`. Importing `distributed` on
every connection would slow programs that never use it.

**Cost.** A process that has connected searches each graph that it submits or persists, also those without cells. It skips what cannot hold an object, and looks at what tasks share only once.

**What remains.** [A handle that a task makes](dask-cannot-see-a-handle-that-a-task-makes.md) is not seen.

**Test.** `test_cells_are_fresh_though_dask_never_asks_for_their_token`, `test_a_call_is_not_taken_for_an_earlier_one` and the last three `OPENINGS` in `tests/python/test_neighbours.py`.
