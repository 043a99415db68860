# On dask.distributed, a rechunk failed if only some of its blocks came from a cluster

**Found by** a tester, which was a model: `dask_rechunk_of_joined_data_fails`.

**How it showed.** Steps from a Zarr store were joined to stored ones and rechunked. Dask chose its shuffle between workers, and raised `P2PConsistencyError`.

**Cause.** [Each computation](running-dask-job-makes-reads-stale.md) gives such a shuffle a new id, but did so only in the tasks that depend on a handle. The others sent their blocks to the old id.

**Fix.** All tasks that give the shuffle its blocks are renamed with it. It costs nothing.

**Test.** `test_a_shuffle_takes_blocks_from_elsewhere_too` in `tests/python/test_neighbours.py`.
