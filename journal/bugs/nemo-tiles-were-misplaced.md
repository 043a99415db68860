# NEMO's tiles were misplaced or masked

**Found** in 0.5.0 by a tester, which was a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Square tiles changed places after `ncks`. | It reorders the dimensions, and keeps their old numbers in `DOMAIN_dimensions_ids`. | x and y are found by their names, or else by their places in the variables. The numbers come last. |
| netCDF4 masked the longitudes of all ranks but the first. | The grid took that rank's valid range. | It gets a range that covers all. A cell that only its own tile's range masked is stored as missing. |
| A row of halo stood where a row of land tiles should be. | The outermost tiles were taken for the grid's rim. | Only a halo that touches the grid's edge is kept. |

Joining the tiles as a series would also have mended the ranges, but it would make floats of integers, and drop the `_FillValue`.

**Tests.** The last three in `tests/python/files/test_ranks.py`. The first version of the halo's test passed without the fix, since its halos held fill.
