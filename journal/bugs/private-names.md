# A renamed private name of dask or xarray stopped every opening

A tester, which was a model, found it in 0.3.0 (`tools/private_names_break_open`).

**Cause.** Names that serve only for speed were imported unguarded.

**Fix.** They sit behind `only_for_speed`, so losing one costs only speed. See [Leaning on dask and
xarray](../dask-and-xarray.md).

**Test.** `test_private_names_are_needed_only_for_speed` in `tests/python/datasets/test_neighbours.py`.
