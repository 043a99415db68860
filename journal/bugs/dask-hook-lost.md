# Two overlapping computations switched foresight off

A tester, which was a model, found it in 0.3.0 (`tools/dask_hook_is_lost`).

**Cause.** Dask empties its callbacks while a computation runs, and the last to end puts back what it found.

**Fix.** `local_callbacks` is wrapped. See [Leaning on dask and xarray](../dask-and-xarray.md).

**Test.** `test_computations_that_overlap_are_foreseen_and_so_are_later_ones` in `tests/python/datasets/test_neighbours.py`.
