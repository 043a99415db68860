# Imports and exports that left out or mislabelled data in silence

A tester, which was a model, found these. The notes and leads are in [testers/connectors](../testers/connectors.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| `sources_are_left_out_in_silence`: a zipped store, or an array behind a broken link, was missing. | Both passed for unrelated files. | They are refused by name. So is a broken link in a directory of files, which may be a whole year's. |
| `append_stores_a_float32_time_twice` | A series compared float times exactly. | It orders them by `Clock.ticks`, as writes and views do. The stored values are still those that xarray reads, and converted ones note that they were float32. |
| `export_of_withdrawn_dates_replaces_a_file_with_nothing` | The selection was checked before withdrawn steps were left out. | It is checked afterwards too. |
| A lead: variables stood side by side under `time` and an `ocean_time` with other dates. | Only variables of one name were compared. | Files that share a dimension but no time along it must agree in one pair of their times. |
| A lead: a series called a file's maxima means, or gave it another `standard_name`. | The first file's attributes were taken unchecked. | Files that name different quantities, or methods along the series, are refused. |

The tests are `tests/python/test_whole_sources.py`, and the last one of `test_export_steps.py`.

Three leads were read, and left as they are. A file that lacks the stored `height` or grid mapping contradicts nothing, and neither does another list of `coordinates`.
A late integer variable's withdrawn step is exported as its fill, which is what the manual says, and what xarray reads from the cluster.
