# Values changed on their way into cells

**Found** in 0.5.0 by a tester, which was a model. The scripts are in `testers/clients`, and the tests in `tests/python/datasets/test_stored_meanings.py`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A time with seconds, appended to whole hours, lay 450,000 years on, and nothing opened | xarray chose finer units. Our check that the cells read back subtracted two times, which wrapped in microseconds. | They are also compared as floats. |
| 1.5 s became 1,500 s | xarray's decoder scaled the very counts that it was to check. | It gets a copy. |
| Integers were rounded to a packing | They got the floats' tolerance. | They must read back exactly. |
| Undecoded cells of another coding changed | xarray decoded them, with their missing cells. | `recode` sets those aside, and unpacks as imports do. |
| A marker among the attributes hid a real value once that was packed | It was stored, but left out of the check. | It moves to the encoding first. |
| netCDF4 masked all of an unpacked variable | `valid_range` still counted packed cells. | `limits.py` converts limits with their cells, for new arrays and `mode="a"`. |
| A climatology got another file's years | Its bounds stay numbers in xarray, and only the time was converted. | They count in the units that their time came in. |
| `append` stored the year 3000 as 1830, and `"1e60"` as infinity | NumPy wrapped while it joined a list's units, before our check. | Mixed units are cast one by one, and fine ones are checked in seconds. |
| Dask's blocks of another shape left holes in a new dataset | `dask.store` takes any shape. | Each block is checked before it. A check in our target would miss empty blocks, which dask passes over. |

**Cost.** One more copy of each run of packed counts, and one more task for each of dask's blocks in a new dataset. Integers that an asked packing cannot hold are refused.
