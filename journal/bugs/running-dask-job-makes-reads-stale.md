# A running computation on dask.distributed made later reads stale

**Found by** a tester, which was a model: `running_dask_job_makes_later_reads_stale`.

**How it showed.** While one computation held the blocks of an opened variable, a second one that began after a write got those blocks.

**Cause.** The scheduler takes tasks of one name for the same. Each opening had names of its own, and so had the results of `persist`, but not each computation.

**Fix.** `_computations.py` wraps the one call by which a client submits a graph. If the graph holds a handle, the scheduler gives a suffix to
each task that holds one, and to all that depend on those. Renaming only the reads would not do, since a mean that is held is as stale as its blocks. Other tasks
are still shared. A shuffle between workers gets a new id too, because its barrier's key must end in that. A graph that ends in a write of `to_upwell` takes its
suffix from that write, so that submitting it twice at once is still one write.

**Options.** New names in the client, through public calls, would build every graph there and send it whole. So the fix uses `Client._graph_to_futures` and
`dask._task_spec`, which are private, and needs dask 2025.5. It is not among the hooks that may fail in silence, because without it reads are stale.

**Test.** `test_a_computation_takes_no_blocks_from_one_that_runs` in `tests/python/datasets/test_neighbours.py`, for seven kinds of collection, with and without optimizing.

**Cost.** Two computations that run at once each read their blocks. The keys of their futures have a suffix. The client looks through each graph for a handle, and the scheduler once more.

**What failed.** A first test deleted its array while tasks were on their way. A worker that cannot unpickle a task's handle shuts down, and the later tests waited for ever.
