# A series ignored ROMS's time, the meanings of flags, and a repository

**Found** in 0.5.0 by two testers, which were models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Files with `ocean_time(time)` in seconds were sorted by name, and appended twice. | Only a dimension's own coordinate, dates and text counted as labels. | Failing those, a variable counts whose name, axis or title says that it is the time. |
| The tiles of two ranks of ROMS became steps. | Nothing read `partition`. | They are refused, with the tool that joins them. |
| "ice" became "land". | The flags' attributes were not compared. | Each file's flags must be among the first file's. `positive` must agree too. |
| A folder's Icechunk repository was left out. | A folder of stores is read as one Zarr group. | The import is refused, and names the repository. |

Taking every duration with "time" in its name for a label would refuse ordinary files that repeat a `lead_time` or an `integration_time`, so the rule is narrower. No real file of ROMS was tried.

**Tests.** The last ones in `tests/python/files/test_series.py` and `test_icechunk_import.py`.
