# The testers' checkers, run once more

The scripts of those who tested 0.5.0 and its fixes are in `journal/testers` of commit `5317a989`. Before they were deleted, a model ran their 35 checkers against the code that became 0.8.0,
each once, with a new seed and mostly for 15 to 25 s. That is too short to show that they can find nothing more. 26 passed.

| Checker | Outcome |
| --- | --- |
| `clients/checker_xarray_reads` and `checker_xarray_writes` | [A bug each](../bugs/markers-spoiled-xarrays-decoding.md). Both are fixed, and have tests. |
| `datasets/checker_ensemble` | It expects freed steps to stay freed after a restart, which changed on purpose. It passes once it allows for that. |
| `log-fixes/checker_put_back` and `checker_ways_back` | They expect the nodes to mend a log that has gone backwards. The nodes stop, as the manual says. |
| `core-record/checker_features` | It found no violation, but missed one that it plants. In a run of 60 s it caught them all, and passed. |
| `datasets/checker_races` | Its threads first imported dask at the same time, and `distributed` then found no `dask.utils`. That looks like a race of Python's imports, and was not traced. |
| `connectors/checker_grib_grids` | It ran out of time after four of nine grids, which were right. |
| `clients/checker_mpi` | It did not run, since the Fortran module had not been built. |
