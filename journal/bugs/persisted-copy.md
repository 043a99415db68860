# A persisted copy made its original stale

A tester, which was a model, found it in 0.3.0 (`tools/dask_persist_makes_original_stale`). After a write, the opened
variable gave the persisted cells.

**Cause.** Dask takes tasks of one name for the same, and `persist` keeps names.

**Fix.** `persist` gives results that come from a cluster new names, at the cost of one layer of tasks. [Leaning on dask
and xarray](../dask-and-xarray.md) has what did not work.

**Test.** `test_a_persisted_copy_leaves_its_original_fresh` in `tests/python/datasets/test_neighbours.py`.
