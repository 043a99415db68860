# A write was committed after what it had planned on had changed

**Found** in 0.5.0 by testers, which were models (`races/overtaken_append_keeps_anothers_cells` and `clients/concurrent_additions_lose_coordinates`), and by reading the code for the same mistake.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A Fortran append published another writer's withdrawn cells under its own time | An append with a given step had conditions only if it saw leftovers. | The coordinate must be as it was, and no variable may have restarted. Variables may still grow, since another process may write its share first. |
| Of coordinates that jobs added at once, some became variables | Each rewrote the group's `coordinates` with no condition. | `SetAttributes` takes expected values from level 6 on, and the loser builds its commit again. |
| Cells were stored under a packing that came while dask computed them | The plan's attributes were no condition. | `Meaning` compares them, and makes the array's restarts a condition. An empty array has no restarts, so its attributes are expected instead. |

**Not chosen.** The variables' restarts could have guarded `coordinates` with no new field, but a coordinate that labels nothing yet restarts nothing.

**Cost.** One more condition for each array of such a commit. An overtaken append of C or Fortran fails, and the program must make it again. Until an upgrade is finished, the log ignores the conditions on attributes.

These are the medians of `to_upwell` for one step, in ms, over three runs in turn with 0.5.0. The machine was very busy, so they show only that there is no large cost.

| Step | Append | Upsert | Region |
| --- | --- | --- | --- |
| 16 bytes, 0.5.0 | 52 to 67 | 54 to 83 | 40 to 49 |
| 16 bytes, fixed | 51 to 54 | 54 to 62 | 41 to 55 |
| 4 MiB, 0.5.0 | 56 to 66 | 59 to 74 | 57 to 60 |
| 4 MiB, fixed | 42 to 51 | 50 to 66 | 40 to 53 |

**Tests.** `tests/python/datasets/test_overtaken_writes.py`.
